// Package applog keeps the output of stacks in bounded files, which outlive sleeps
// and can be read and followed without waking anything.
//
// A stack's log is two files, "current" and "previous". Each line is
//
//	TIME SP SOURCE SP TEXT LF
//
// with the time in RFC 3339. A full "current" replaces "previous". A line that does
// not parse, such as one torn by a crash, is skipped.
package applog

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"tidewell/internal/app"
)

// Limits on one stack's log.
const (
	FileBytes      = 4 << 20  // of each of its two files
	LineBytes      = 16 << 10 // longer lines are split
	BytesPerSecond = 1 << 20  // after a burst of FileBytes, faster output is dropped and counted
)

// Platform is the source of the lines that the node itself writes about a stack.
const Platform = "tidewell"

const (
	currentFile  = "current"
	previousFile = "previous"
	timeLayout   = "2006-01-02T15:04:05.000000Z"
)

// Line is one line of output.
type Line struct {
	Time   time.Time `json:"time"`
	Source string    `json:"source"`
	Text   string    `json:"text"`
}

// Store holds the logs of one node. A log that nobody uses costs no memory.
type Store struct {
	// Copy, if set before the first line, is given each that is added, also one that the disk does not take. It must not block.
	Copy func(app.ID, Line)

	dir    string
	prefix string // of its files' names

	mu   sync.Mutex // before Log.mu
	open map[app.ID]*Log
}

// NewStore returns the store in dir, which is made when first needed.
func NewStore(dir string) *Store {
	return &Store{dir: dir, open: map[app.ID]*Log{}}
}

// Beside returns a store for a second log of each stack, in the same folders. Either's Remove deletes the files of both.
func (s *Store) Beside(name string) *Store {
	return &Store{dir: s.dir, prefix: name + ".", open: map[app.ID]*Log{}}
}

func (s *Store) path(id app.ID, file string) string {
	return filepath.Join(s.dir, string(id), s.prefix+file)
}

// Log is one stack's log, shared by all who have it open.
type Log struct {
	store *Store
	id    app.ID
	dir   string
	users int // guarded by store.mu

	mu        sync.Mutex
	file      *os.File // opened by the first line
	sizeBytes int64
	rotations int
	budget    *rate.Limiter
	dropped   int
	removed   bool
	changed   chan struct{} // closed by the next line; nil if nobody waits
}

// Open returns a stack's log. It touches no file. Close it when done.
func (s *Store) Open(id app.ID) *Log {
	s.mu.Lock()
	defer s.mu.Unlock()
	l := s.open[id]
	if l == nil {
		l = &Log{store: s, id: id, dir: filepath.Join(s.dir, string(id)), budget: rate.NewLimiter(BytesPerSecond, FileBytes)}
		s.open[id] = l
	}
	l.users++
	return l
}

// Remove deletes a stack's log and ends its followers.
func (s *Store) Remove(id app.ID) error {
	l := s.Open(id)
	defer l.Close()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.removed = true
	l.notify()
	return os.RemoveAll(l.dir)
}

// Close undoes one Open.
func (l *Log) Close() {
	l.store.mu.Lock()
	defer l.store.mu.Unlock()
	if l.users--; l.users > 0 {
		return
	}
	delete(l.store.open, l.id)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.dropped > 0 {
		l.addLocked(Platform, nil) // the count goes with the next line, and none may come
	}
	l.closeFile()
}

// Printf adds a line from the platform.
func (l *Log) Printf(format string, args ...any) {
	l.Add(Platform, fmt.Appendf(nil, format+"\n", args...))
}

// Add appends whole lines. A log that cannot be written never holds up the app: the
// lines are counted as dropped.
func (l *Log) Add(source string, text []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.addLocked(source, text)
}

func (l *Log) addLocked(source string, text []byte) {
	if l.removed {
		return
	}
	now := time.Now()
	stamp := now.UTC().Format(timeLayout)
	lines, head := bytes.Count(text, []byte("\n")), stamp+" "+source+" "
	if len(text) > 0 && text[len(text)-1] != '\n' {
		lines++
	}
	size := len(text) + lines*len(head)
	if source != Platform && !l.budget.AllowN(now, size) { // before any work on each line, which no limit of the tenant's bounds
		l.dropped += lines
		return
	}
	var out []byte
	if l.dropped > 0 {
		out = fmt.Appendf(out, "%s %s %d lines were dropped: too much output, or no room on the disk\n", stamp, Platform, l.dropped)
	}
	out = slices.Grow(out, size)
	for line := range bytes.Lines(text) {
		out = append(append(append(out, head...), bytes.TrimRight(line, "\r\n")...), '\n')
	}
	if l.store.Copy != nil {
		for line := range bytes.Lines(text) {
			l.store.Copy(l.id, Line{now, source, string(bytes.TrimRight(line, "\r\n"))})
		}
	}
	if l.write(out) != nil {
		l.dropped += lines
		return
	}
	l.dropped = 0
	l.notify()
}

func (l *Log) write(lines []byte) error {
	if err := l.openFile(); err != nil {
		return err
	}
	if l.sizeBytes+int64(len(lines)) > FileBytes {
		l.closeFile()
		if err := os.Rename(l.store.path(l.id, currentFile), l.store.path(l.id, previousFile)); err != nil {
			return err
		}
		l.rotations++
		if err := l.openFile(); err != nil {
			return err
		}
	}
	n, err := l.file.Write(lines)
	l.sizeBytes += int64(n)
	return err
}

func (l *Log) openFile() error {
	if l.file != nil {
		return nil
	}
	const flags = os.O_WRONLY | os.O_APPEND | os.O_CREATE
	file, err := os.OpenFile(l.store.path(l.id, currentFile), flags, 0o600)
	if errors.Is(err, fs.ErrNotExist) && os.MkdirAll(l.dir, 0o700) == nil {
		file, err = os.OpenFile(l.store.path(l.id, currentFile), flags, 0o600)
	}
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err != nil {
		return errors.Join(err, file.Close())
	}
	l.file, l.sizeBytes = file, info.Size()
	return nil
}

func (l *Log) closeFile() {
	if l.file != nil {
		_ = l.file.Close()
		l.file = nil
	}
}

func (l *Log) notify() {
	if l.changed != nil {
		close(l.changed)
		l.changed = nil
	}
}
