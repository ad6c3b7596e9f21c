package wal

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"syscall"

	"tidewell/internal/damage"
	"tidewell/internal/failpoint"
	"tidewell/internal/store/group/disk"
)

// FileName is the log's name in its folder.
const FileName = "log"

const spareName = "log.spare"

var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

var zeros [firstFrameOffset]byte

// Log is an open log. It is not safe for concurrent use, and after an error it
// can only be closed.
type Log struct {
	fs  disk.FS
	dir string

	file, spare disk.File // spare is the log before the last Rewrite, kept for its blocks
	header      header
	endBytes    int64
	fillerEnd   int64 // as far as it is written, synced or not
	lastSum     uint64
	// isMarkUnsure is true until this Log has written the header. One that a failed sync left in the page cache never reaches the disk.
	isMarkUnsure bool
}

// Create makes a durable log in an existing folder, whose own name the caller must sync.
func Create(fsys disk.FS, dir string, c Contents) error {
	l := &Log{fs: fsys, dir: dir}
	created, err := fsys.Create(filepath.Join(dir, FileName))
	if err != nil {
		return fmt.Errorf("create log: %w", err)
	}
	l.file = created
	defer l.file.Close()
	if err := l.fill(l.file, c); err != nil {
		return fmt.Errorf("write log: %w", err)
	}
	if err := fsys.SyncDir(dir); err != nil {
		return fmt.Errorf("sync log folder: %w", err)
	}
	return l.mark()
}

// Read returns what a log holds and changes nothing. With ErrDamaged it still
// returns the members, if they survived.
func Read(fsys disk.FS, dir string) (Contents, error) {
	buf := buffers.Get().(*bytes.Buffer)
	defer buffers.Put(buf)
	f, p, err := load(fsys, dir, buf)
	if err == nil {
		err = f.Close()
	}
	return p.Contents, err
}

// Open is Read, but also makes all that it returns durable, and opens the log for writing.
func Open(fsys disk.FS, dir string) (*Log, Contents, error) {
	buf := buffers.Get().(*bytes.Buffer)
	defer buffers.Put(buf)
	f, p, err := load(fsys, dir, buf)
	if err != nil {
		return nil, p.Contents, err
	}
	l := &Log{fs: fsys, dir: dir, file: f, header: p.header, endBytes: p.endBytes, fillerEnd: p.header.filledBytes, lastSum: p.lastSum, isMarkUnsure: true}
	// The mark may be only in the page cache too. A log that came to rest has one frame, which needs none.
	if p.endBytes > p.header.SyncedBytes || p.frames > 1 || !p.isTailFiller() {
		l.header.Members = p.Members
		if err := l.settle(p.file); err != nil {
			_ = f.Close()
			return nil, Contents{}, fmt.Errorf("recover log: %w", err)
		}
	}
	return l, p.Contents, nil
}

// load reads the file into buf. The contents share no memory with it.
func load(fsys disk.FS, dir string, buf *bytes.Buffer) (f disk.File, p parsed, err error) {
	if f, err = fsys.Open(filepath.Join(dir, FileName)); err == nil {
		var data []byte
		if data, err = disk.ReadInto(buf, f); err == nil {
			p, err = parse(data)
		}
		if err != nil {
			_ = f.Close()
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w: %w", ErrDamaged, err)
	} else if errors.Is(err, syscall.EIO) {
		err = fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	if err != nil {
		err = fmt.Errorf("read log: %w", err)
	}
	return f, p, err
}

// settle syncs a tail that may exist only in the page cache. It writes the tail
// again, because the kernel marks pages clean when their sync has failed. The remains of a torn frame become filler.
func (l *Log) settle(data []byte) error {
	from := l.header.SyncedBytes
	if _, err := l.file.WriteAt(l.header.appendFiller(data[from:l.endBytes], l.endBytes, l.fillerEnd), from); err != nil {
		return err
	}
	if err := l.file.Sync(); err != nil {
		return err
	}
	if from == 0 {
		if err := l.fs.SyncDir(l.dir); err != nil {
			return err
		}
	}
	return l.markDurably()
}

func (l *Log) markDurably() error {
	if err := l.mark(); err != nil {
		return err
	}
	return l.sync()
}

func (l *Log) sync() error {
	if failpoint.Removed(failpoint.Fsync) {
		return nil
	}
	failpoint.Hit("log.sync")
	return l.file.Sync()
}

// Append durably stores the state, and the entries that follow part.Base. A frame beyond the filler needs a second
// sync, for the mark: or else nothing could tell, once it is acknowledged and then damaged, that it was not torn.
func (l *Log) Append(part Contents) error {
	if err := l.Note(part); err != nil {
		return err
	}
	if err := l.commit(); err != nil {
		return fmt.Errorf("append to log: %w", err)
	}
	return nil
}

func (l *Log) commit() error {
	if l.isMarkUnsure {
		if err := l.writeHeader(); err != nil {
			return err
		}
	}
	if err := l.sync(); err != nil {
		return err
	}
	if l.endBytes > l.header.filledBytes {
		return l.markDurably()
	}
	return l.mark()
}

// Note is Append without its syncs, for what may be lost with the power.
func (l *Log) Note(part Contents) error {
	buf := buffers.Get().(*bytes.Buffer)
	defer buffers.Put(buf)
	buf.Reset()
	part.History = part.History[len(part.History.through(part.Base.Index)):]
	if l.header.version == 2 { // it has the same layout, but its readers would take reigns for damage
		l.header.version = 3
	}
	sum, err := l.header.appendFrame(buf, l.lastSum, &part)
	if err == nil {
		l.lastSum, l.header.Members = sum, part.Members
		_, err = l.file.WriteAt(buf.Bytes(), l.endBytes)
		l.endBytes += int64(buf.Len())
	}
	if err == nil && buf.Len() < bulkFrameBytes {
		from := max(l.fillerEnd, l.endBytes)
		buf.Reset()
		if l.topUp(buf, l.endBytes-firstFrameOffset); buf.Len() > 0 {
			_, err = l.file.WriteAt(buf.Bytes(), from)
		}
	}
	if err != nil {
		return fmt.Errorf("append to log: %w", err)
	}
	return nil
}

// mark records in the header that all frames and filler are durable. A log of one frame need
// not sync it: the loss of the first frame is always seen.
func (l *Log) mark() error {
	if failpoint.Removed(failpoint.Fsync) {
		return nil // a true mark would turn the missing sync into damage, which heals
	}
	if l.header.SyncedBytes = l.endBytes; l.header.usesFiller() {
		l.header.filledBytes = l.fillerEnd
	}
	return l.writeHeader()
}

func (l *Log) writeHeader() error {
	l.isMarkUnsure = false
	data, err := l.header.encode()
	if err == nil {
		_, err = l.file.WriteAt(data, 0)
	}
	if err != nil {
		return fmt.Errorf("update log header: %w", err)
	}
	return nil
}

// Rewrite durably replaces the whole log. Unless shrink is set, it reuses the
// blocks of the log before last.
func (l *Log) Rewrite(c Contents, shrink bool) error {
	if err := l.rewrite(c, shrink); err != nil {
		return fmt.Errorf("rewrite log: %w", err)
	}
	return nil
}

func (l *Log) rewrite(c Contents, shrink bool) error {
	sparePath := filepath.Join(l.dir, spareName)
	if l.spare == nil || shrink {
		l.closeSpare()
		var created disk.File
		if err := damage.WaitOut(func() (err error) { created, err = l.fs.Create(sparePath); return err }); err != nil {
			return err
		}
		l.spare = created
	}
	if err := l.fill(l.spare, c); err != nil {
		return err
	}
	if err := l.fs.Swap(sparePath, filepath.Join(l.dir, FileName)); err != nil {
		return err
	}
	l.file, l.spare = l.spare, l.file
	if err := damage.WaitOut(func() error { return l.fs.SyncDir(l.dir) }); err != nil {
		return err
	}
	if err := l.mark(); err != nil || !shrink {
		return err
	}
	l.closeSpare()
	return l.fs.RemoveAll(sparePath)
}

// fill writes and syncs a whole log, and makes it the one that l appends to.
func (l *Log) fill(f disk.File, c Contents) (err error) {
	l.header = header{Salt: rand.Uint64(), Members: c.Members, version: version}
	head, err := l.header.encode()
	if err != nil {
		return err
	}
	buf := buffers.Get().(*bytes.Buffer)
	defer buffers.Put(buf)
	buf.Reset()
	buf.Grow(firstFrameOffset + pageBytes + minFillerBytes)
	buf.Write(head)
	buf.Write(zeros[len(head):])
	if l.lastSum, err = l.header.appendFrame(buf, l.header.Salt, &c); err != nil {
		return err
	}
	l.endBytes, l.fillerEnd = int64(buf.Len()), 0
	l.topUp(buf, 0)
	if _, err := f.WriteAt(buf.Bytes(), 0); err != nil {
		return err
	}
	return f.Sync()
}

// SizeBytes returns how much of the file is in use.
func (l *Log) SizeBytes() int64 { return l.endBytes }

func (l *Log) closeSpare() {
	if l.spare != nil {
		_ = l.spare.Close() // nothing in it is needed
		l.spare = nil
	}
}

// Close releases the log's files.
func (l *Log) Close() error {
	l.closeSpare()
	return l.file.Close()
}

// Discard makes a log that is known to have lost entries read as damaged from
// now on. It keeps the members.
func Discard(fsys disk.FS, dir string) error {
	l, _, err := Open(fsys, dir)
	if errors.Is(err, ErrDamaged) {
		return nil
	} else if err != nil {
		return err
	}
	defer l.Close()
	l.header.Salt++
	return l.markDurably()
}
