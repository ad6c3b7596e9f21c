package pager

import (
	"context"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"tidewell/internal/pace"
)

// StallCopy stands for a copy into the first space that has lost its processor, until goOn. That must be called on the same goroutine.
func (p *Pager) StallCopy() (goOn func()) {
	s := p.originals[0].space
	section := s.share()
	return func() { s.unshare(section) }
}

// CopyAfterStalls copies in the first space's pages from that address on, one at a time, until none is pending or the Pager is closed.
// Each copy stalls between finding its page pending and entering the kernel.
func (p *Pager) CopyAfterStalls(address uint64, pages int, stall time.Duration) {
	s, r := p.originals[0].space, between(address/pageSize, address/pageSize+uint64(pages))
	copyLate := func(page uint64, content []byte) {
		defer s.unshare(s.share())
		at := s.resolveLocked(page)
		if e, pending := s.private.firstPending(onePage(page)); pending && at.page == page {
			for began := time.Now(); time.Since(began) < stall; {
			}
			_ = s.copyIn(s.private, e, page, content, copyProtected, new(uint64))
		}
	}
	p.tasks.Go(func() {
		for e, ok := s.private.firstPending(r); ok; e, ok = s.private.firstPending(r) {
			content, err := p.image.Read(p.ctx, pace.Fault, appendBlocks(nil, e.Clip(e.Page, e.Page+1)))
			if err != nil {
				return
			}
			if copyLate(e.Page, content.Bytes); s.resolve(e.Page).page != e.Page { // it has moved
				r.Start = e.Page + 1
			}
			content.Release()
		}
	})
}

// WakeInVain has a worker look for the first space's next message again and again, as after a fault that was withdrawn.
// Signals hold it up between its calls.
func (p *Pager) WakeInVain() (stop func()) {
	ctx, stop := context.WithCancel(p.ctx)
	p.tasks.Go(func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		pid, tid := os.Getpid(), unix.Gettid()
		p.tasks.Go(func() {
			for ctx.Err() == nil {
				_ = unix.Tgkill(pid, tid, unix.SIGURG) // which Go ignores
				for began := time.Now(); time.Since(began) < 5*time.Microsecond; {
				}
			}
		})
		for wk := (&worker{scratch: make([]byte, 2*pageSize)}); ctx.Err() == nil; {
			p.fail(p.originals[0].space.serve(p.ctx, wk))
		}
	})
	return stop
}

// CanLog reports whether the kernel can log the faults of the tree's threads.
func (p *Pager) CanLog() bool {
	log, err := openFaultLog(p.outerTID(1))
	if err == nil {
		log.close()
	}
	return err == nil && p.outerTID(1) > 0
}

// Logs counts the threads that have a log, or are about to.
func (p *Pager) Logs() int { return int(p.logs.Load()) }

// Serving counts the workers that are at one of the tree's messages.
func (p *Pager) Serving() int { return int(p.serving.Load()) }

// ServeBesideACopy stands for a worker that is woken while a copy has stalled for a while.
func (p *Pager) ServeBesideACopy(stall time.Duration) {
	goOn, served := p.StallCopy(), make(chan struct{})
	go func() {
		defer close(served)
		p.fail(p.originals[0].space.serve(p.ctx, &worker{scratch: make([]byte, 2*pageSize)}))
	}()
	select {
	case <-served:
	case <-time.After(stall):
	}
	goOn()
	<-served
}
