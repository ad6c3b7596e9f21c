package pager

import (
	"context"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

// A whole load may place the dense 2 MB frames of a process as huge pages. The node writes them into a staging
// area of that process, whose own table then moves them: a move cannot cross address spaces.

const (
	framePages = 512
	// StageAddress is where a process stages its frames, side by side.
	StageAddress = 0x4d03_0000_0000
	poolFrames   = 256
)

// hugeMode is for comparison: "", "huge" or "pool".
func hugeMode() string { return os.Getenv("TIDEWELL_HUGE") }

// PlanFrames takes a space's plain writable areas, and returns the runs of frames to stage.
func (p *Pager) PlanFrames(index int, areas []Span) []Span {
	o := p.originals[index]
	if hugeMode() == "" || !p.isWhole() || p.bequest != nil || p.Watches()[index].Features&changeEvents != 0 {
		return nil
	}
	var runs []Span
	for _, a := range areas {
		var own gapList
		for r, at := pagesOf(a.Start, a.End), (a.Start/pageSize+framePages-1)/framePages*framePages; at+framePages <= r.End; at += framePages {
			if frame := between(at, at+framePages); p.stores[index].pendingIn(frame) >= framePages*7/8 {
				o.frames, own = append(o.frames, at), appendRange(own, frame)
			}
		}
		runs = append(runs, spansAt(own)...)
	}
	o.taken = make([]sync.Once, len(o.frames))
	return runs
}

// AwaitStaged returns once the whole load is over.
func (p *Pager) AwaitStaged() error {
	<-p.loaded
	return context.Cause(p.ctx)
}

// place is installHot for a whole load.
func (p *Pager) place(mode uint64, memory int, page uint64, content []byte) error {
	if memory >= len(p.originals) {
		return p.installHot(mode, memory, page, content)
	}
	s, err := p.waitAttached(memory)
	for o := p.originals[memory]; len(content) > 0 && err == nil; {
		count := min(uint64(len(content)/pageSize), framePages-page%framePages)
		part := content[:count*pageSize]
		if frame, staged := slices.BinarySearch(o.frames, page-page%framePages); !staged {
			err = p.installHot(mode, memory, page, part)
		} else {
			at := uintptr(StageAddress + (uint64(frame)*framePages+page%framePages)*pageSize)
			write := func(b []byte) {
				_, err = unix.ProcessVMWritev(s.pid, []unix.Iovec{{Base: &b[0], Len: uint64(len(b))}}, []unix.RemoteIovec{{Base: at, Len: len(b)}}, 0)
			}
			o.taken[frame].Do(func() { pool.freeOne(); write(part[:1]) }) // the kernel gives out the page that was freed last
			write(part)
			for e := range s.private.within(between(page, page+count)) {
				s.private.noteLoaded(e.Ordinal, e.Count)
			}
		}
		page, content = page+count, content[count*pageSize:]
	}
	return err
}

// framePool holds huge pages that the guest's host still backs.
type framePool struct {
	mu     sync.Mutex
	memory []byte
	held   int
}

var pool framePool

// RefillPool takes back what the last sleep has freed.
func RefillPool() {
	pool.mu.Lock()
	defer pool.mu.Unlock()
	if pool.memory == nil {
		pool.memory, _ = unix.Mmap(-1, 0, poolFrames*framePages*pageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
		_ = unix.Madvise(pool.memory, unix.MADV_HUGEPAGE)
	}
	_ = unix.Madvise(pool.memory, unix.MADV_POPULATE_WRITE)
	pool.held = poolFrames
}

func (f *framePool) freeOne() {
	f.mu.Lock()
	f.held--
	frame := f.held
	f.mu.Unlock()
	if frame >= 0 && hugeMode() == "pool" {
		_ = unix.Madvise(f.memory[frame*framePages*pageSize:][:framePages*pageSize], unix.MADV_DONTNEED)
	}
}
