package applog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"tidewell/internal/app"
)

// Query selects lines.
type Query struct {
	// Tail is how many of the stored lines to return. Zero means all.
	Tail int
	// Follow waits for new lines until the context ends or the log is removed.
	Follow bool
}

// Read calls emit with batches of a stack's lines, oldest first. A slow reader never
// holds up the app; it misses the lines that were rotated away meanwhile.
func (s *Store) Read(ctx context.Context, id app.ID, q Query, emit func([]Line) error) error {
	l := s.Open(id)
	defer l.Close()
	at := cursor{rotations: -2}
	for {
		text, changed, err := l.readFrom(&at)
		if err != nil {
			return fmt.Errorf("read log of %s: %w", id.Name(), err)
		}
		if lines := parse(lastLines(text, q.Tail)); len(lines) > 0 {
			if err := emit(lines); err != nil {
				return err
			}
		}
		if !q.Follow || changed == nil {
			return nil
		}
		q.Tail = 0
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// cursor is a place in the file that was "current" after so many rotations.
type cursor struct {
	rotations int
	offset    int64
}

// readFrom returns what follows the cursor and moves it. The channel is closed when
// there is more, and nil if there never will be.
func (l *Log) readFrom(at *cursor) (text []byte, changed <-chan struct{}, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.removed {
		return nil, nil, nil
	}
	if at.rotations < l.rotations {
		if at.rotations < l.rotations-1 {
			at.offset = 0
		}
		if text, err = l.readFile(previousFile, at.offset); err != nil {
			return nil, nil, err
		}
		*at = cursor{rotations: l.rotations}
	}
	more, err := l.readFile(currentFile, at.offset)
	at.offset += int64(len(more))
	if l.changed == nil {
		l.changed = make(chan struct{})
	}
	return append(text, more...), l.changed, err
}

func (l *Log) readFile(name string, offset int64) ([]byte, error) {
	file, err := os.Open(filepath.Join(l.dir, name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.NewSectionReader(file, offset, FileBytes))
}

func lastLines(text []byte, count int) []byte {
	if count <= 0 {
		return text
	}
	start := len(text)
	for ; count > 0 && start > 0; count-- {
		start = bytes.LastIndexByte(text[:start-1], '\n') + 1
	}
	return text[start:]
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
