package applog

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/wait"
)

// Query selects lines.
type Query struct {
	// Tail is how many of the stored lines to return. Zero means all.
	Tail int
	// Follow waits for new lines until the context ends or the log is removed.
	Follow bool
	// Only, if set, passes over the lines that it does not take. Tail counts the others.
	Only func(Line) bool
}

// batchBytes is about how much of a log a reader holds at a time.
const batchBytes = 64 << 10

// Read calls emit with batches of a stack's lines, oldest first. A slow reader never
// holds up the app; it misses the lines that were rotated away meanwhile.
func (s *Store) Read(ctx context.Context, id app.ID, q Query, emit func([]Line) error) error {
	l := s.Open(id)
	defer l.Close()
	if q.Only != nil {
		return l.readOnly(ctx, q, emit)
	}
	at, end, err := l.findTail(q.Tail)
	if err != nil {
		return l.readFailure(err)
	}
	return l.read(ctx, &at, end, q.Follow, emit)
}

// readOnly searches the whole log.
func (l *Log) readOnly(ctx context.Context, q Query, emit func([]Line) error) error {
	at, end, err := l.findTail(0)
	if err != nil {
		return l.readFailure(err)
	}
	var found []Line
	if err := l.read(ctx, &at, end, false, func(lines []Line) error {
		found = q.last(append(found, q.taken(lines)...))
		return ctx.Err()
	}); err != nil {
		return err
	}
	if err := emit(found); err != nil || !q.Follow {
		return err
	}
	return l.read(ctx, &at, end, true, func(lines []Line) error { return emit(q.taken(lines)) })
}

// Among returns those of the lines that the query selects, in their memory.
func (q Query) Among(lines []Line) []Line { return q.last(q.taken(lines)) }

func (q Query) taken(lines []Line) []Line {
	return slices.DeleteFunc(lines, func(line Line) bool { return q.Only != nil && !q.Only(line) })
}

func (q Query) last(lines []Line) []Line {
	if q.Tail > 0 {
		return lines[max(0, len(lines)-q.Tail):]
	}
	return lines
}

func (l *Log) readFailure(err error) error { return fmt.Errorf("read log of %s: %w", l.id.Name(), err) }

func (l *Log) read(ctx context.Context, at *cursor, end cursor, follow bool, emit func([]Line) error) (err error) {
	for err == nil && (follow || at.before(end)) {
		var text []byte
		var changed <-chan struct{}
		if text, changed, err = l.readFrom(at); err != nil || changed == nil {
			break
		}
		if lines := parse(text); len(lines) > 0 {
			if err := emit(lines); err != nil {
				return err
			}
		}
		if len(text) == 0 && !follow {
			break
		} else if len(text) == 0 && wait.On(ctx, changed) != nil {
			return ctx.Err()
		}
	}
	if err != nil {
		return l.readFailure(err)
	}
	return nil
}

// cursor is a place in the file that was "current" after so many rotations.
type cursor struct {
	rotations int
	offset    int64
}

func (c cursor) before(other cursor) bool {
	return c.rotations < other.rotations || c.rotations == other.rotations && c.offset < other.offset
}

// findTail returns where the last count lines begin, or all if it is zero, and where they end.
func (l *Log) findTail(count int) (start, end cursor, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if count <= 0 {
		count = math.MaxInt
	}
	start, end = cursor{rotations: l.rotations}, cursor{rotations: l.rotations}
	start.offset, end.offset, err = l.skipBack(currentFile, &count)
	if err == nil && count > 0 {
		start.rotations--
		start.offset, _, err = l.skipBack(previousFile, &count)
	}
	return start, end, err
}

// skipBack counts lines down from a file's end, and returns where it stopped and the file's size.
func (l *Log) skipBack(name string, count *int) (offset, size int64, _ error) {
	file, err := l.openToRead(name)
	if file == nil {
		return 0, 0, err
	}
	defer file.Close()
	if size, err = file.Seek(0, io.SeekEnd); err != nil || size == 0 {
		return 0, 0, err
	}
	buffer := make([]byte, batchBytes)
	for end := size - 1; end > 0; end = offset { // without the last line's own end
		offset = max(end-batchBytes, 0)
		text := buffer[:end-offset]
		if _, err := file.ReadAt(text, offset); err != nil {
			return 0, 0, err
		}
		for at := bytes.LastIndexByte(text, '\n'); at >= 0; at = bytes.LastIndexByte(text[:at], '\n') {
			if *count--; *count == 0 {
				return offset + int64(at) + 1, size, nil
			}
		}
	}
	*count--
	return 0, size, nil
}

// readFrom returns a batch of the lines that follow the cursor, if any do, and moves it. The channel
// is closed when more are written, and nil if none ever will be.
func (l *Log) readFrom(at *cursor) (text []byte, changed <-chan struct{}, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.removed {
		return nil, nil, nil
	}
	if l.changed == nil {
		l.changed = make(chan struct{})
	}
	if at.rotations < l.rotations-1 {
		*at = cursor{rotations: l.rotations - 1}
	}
	if at.rotations < l.rotations {
		if text, err = l.readBatch(previousFile, at); err != nil || len(text) > 0 {
			return text, l.changed, err
		}
		*at = cursor{rotations: l.rotations}
	}
	text, err = l.readBatch(currentFile, at)
	return text, l.changed, err
}

func (l *Log) readBatch(name string, at *cursor) (text []byte, _ error) {
	file, err := l.openToRead(name)
	if file == nil {
		return nil, err
	}
	defer file.Close()
	for lines := bufio.NewReader(io.NewSectionReader(file, at.offset, FileBytes)); err == nil && len(text) < batchBytes; {
		var line []byte
		line, err = lines.ReadBytes('\n')
		text = append(text, line...)
	}
	if at.offset += int64(len(text)); errors.Is(err, io.EOF) {
		err = nil
	}
	return text, err
}

// openToRead returns neither a file nor an error if there is none.
func (l *Log) openToRead(name string) (*os.File, error) {
	file, err := os.Open(l.store.path(l.id, name))
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return file, err
}

func parse(text []byte) []Line {
	var lines []Line
	for line := range strings.Lines(string(text)) {
		line, whole := strings.CutSuffix(line, "\n")
		stamp, rest, _ := strings.Cut(line, " ")
		source, rest, found := strings.Cut(rest, " ")
		if when, err := time.Parse(timeLayout, stamp); err == nil && found && whole {
			lines = append(lines, Line{Time: when, Source: source, Text: rest})
		}
	}
	return lines
}
