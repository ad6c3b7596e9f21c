package applog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"tidewell/internal/app"
	"tidewell/internal/store/statefile"
)

// inheritedFile has the last FileBytes of what nodes that have left the stack had of its log.
const inheritedFile = "inherited"

// Merge orders the lines of several logs by time. What two of them have in common comes once.
func Merge(logs ...[]Line) (merged []Line) {
	type key struct {
		micros       int64
		source, text string
	}
	taken := map[key]int{}
	for _, log := range logs {
		seen := map[key]int{}
		for _, line := range log {
			k := key{line.Time.UnixMicro(), line.Source, line.Text}
			if seen[k]++; seen[k] > taken[k] {
				taken[k], merged = seen[k], append(merged, line)
			}
		}
	}
	slices.SortStableFunc(merged, func(x, y Line) int { return x.Time.Compare(y.Time) })
	return merged
}

// Inherited returns the lines that Inherit has stored.
func (s *Store) Inherited(id app.ID) ([]Line, error) {
	text, err := os.ReadFile(s.path(id, inheritedFile))
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return parse(text), err
}

// Bequeath returns the end of all that this node has of a stack's log, for another's Inherit.
func (s *Store) Bequeath(ctx context.Context, id app.ID) ([]byte, error) {
	inherited, err := s.Inherited(id)
	var own []Line
	err = errors.Join(err, s.Read(ctx, id, Query{}, func(lines []Line) error {
		own = append(own, lines...)
		return nil
	}))
	return formatEnd(Merge(inherited, own)), err
}

// Inherit adds what another node has bequeathed. It may be repeated.
func (s *Store) Inherit(id app.ID, bequest []byte) error {
	l := s.Open(id)
	defer l.Close()
	l.mu.Lock()
	defer l.mu.Unlock()
	earlier, err := s.Inherited(id)
	if err != nil || l.removed {
		return err
	}
	if err := os.MkdirAll(l.dir, 0o700); err != nil {
		return err
	}
	return statefile.Replace(l.store.path(l.id, inheritedFile), formatEnd(Merge(earlier, parse(bequest))))
}

// formatEnd returns as many of the last lines as fit in a file.
func formatEnd(lines []Line) (text []byte) {
	for _, line := range lines {
		text = fmt.Appendf(text, "%s %s %s\n", line.Time.UTC().Format(timeLayout), line.Source, line.Text)
	}
	if len(text) > FileBytes {
		_, text, _ = bytes.Cut(text[len(text)-FileBytes-1:], []byte("\n"))
	}
	return text
}
