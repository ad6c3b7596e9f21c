package pager

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

const readBatchPages = 128

// pageReader reads a frozen process's memory or, if pid is 0, a shared object's.
type pageReader struct {
	pid  int
	file *os.File // /proc/pid/mem, or the object
	// forked keeps to the file. The system call pins pages, which gives the process its own copy
	// of each that it shares with a fork, and can push the part over its memory limit.
	forked bool
	// running takes what cannot be read for zeros: it may have been unmapped.
	running bool
	// A running tree's object has these in place of file. While it is open, its pages count against the limit even if the tree has freed it.
	path string
	info os.FileInfo
}

// open returns nil for an object that has gone. done may be repeated.
func (r *pageReader) open() (_ *os.File, done func()) {
	if r.path == "" {
		return r.file, func() {}
	}
	file, err := os.OpenFile(r.path, os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, func() {}
	}
	done = func() { _ = file.Close() }
	if info, err := file.Stat(); err != nil || !os.SameFile(info, r.info) {
		done()
		return nil, done
	}
	return file, done
}

type readBuffer [readBatchPages * pageSize]byte

var readBuffers = sync.Pool{New: func() any { return new(readBuffer) }}

// each reads the pieces that have no block, and passes their pages to use in order.
func (r *pageReader) each(ctx context.Context, pieces []piece, use func(page uint64, content []byte) error) error {
	buffer := readBuffers.Get().(*readBuffer)
	defer readBuffers.Put(buffer)
	var batch []piece
	var batchPages uint64
	flush := func() error {
		err := errors.Join(ctx.Err(), r.read(batch, buffer))
		content := buffer[:]
		for _, p := range batch {
			for page := p.Start; page < p.End && err == nil; page++ {
				err, content = use(page, content[:pageSize]), content[pageSize:]
			}
		}
		batch, batchPages = batch[:0], 0
		return err
	}
	for _, p := range pieces {
		for p.id == 0 && p.Start < p.End {
			part := p
			part.End = min(p.End, p.Start+readBatchPages-batchPages)
			batch, batchPages, p.Start = append(batch, part), batchPages+part.count(), part.End
			if batchPages == readBatchPages {
				if err := flush(); err != nil {
					return err
				}
			}
		}
	}
	return flush()
}

// read fills the buffer. One system call does for most; the file also gives pages that the process may not read.
func (r *pageReader) read(batch []piece, buffer *readBuffer) error {
	done := 0
	if r.pid != 0 && !r.forked && len(batch) > 0 {
		ranges := make([]pageRange, len(batch))
		for i, p := range batch {
			ranges[i] = p.pageRange
		}
		local := []unix.Iovec{{Base: &buffer[0], Len: uint64(len(buffer))}}
		n, _ := unix.ProcessVMReadv(r.pid, local, remoteIovecs(ranges), 0)
		done = max(n, 0)
	}
	file, closeFile := r.open()
	defer closeFile()
	at := 0
	for _, p := range batch {
		into := buffer[at:][:p.count()*pageSize]
		if at += len(into); at <= done {
			continue
		}
		n, err := file.ReadAt(into, int64(p.Start*pageSize)) // nil is an error too
		pastEnd := p.mayBeCut && errors.Is(err, unix.EIO) || r.pid == 0 && errors.Is(err, io.EOF)
		if err != nil && !pastEnd && !r.running {
			return fmt.Errorf("read the page at %#x: %w", p.Start*pageSize+uint64(n), err)
		}
		clear(into[n:])
	}
	return nil
}
