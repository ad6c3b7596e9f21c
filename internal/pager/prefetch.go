package pager

import (
	"context"
	"slices"

	"golang.org/x/sys/unix"

	"tidewell/internal/image"
	"tidewell/internal/pace"
)

// hotReadsInFlight keeps a fast disk busy without starving the faults of other stacks.
const hotReadsInFlight = 4

// hotRun is neighbouring pages of the working set that are treated alike.
type hotRun struct {
	memory  int
	pages   pageRange
	onTrial bool
}

// prefetch reads the working set while the tree is rebuilt, and installs each piece once its space is attached.
func (p *Pager) prefetch() {
	reads := make(chan struct{}, hotReadsInFlight)
	var runs, zeros []hotRun
	var first, count int
	flush := func() {
		if count > 0 {
			pieceRuns, pieceFirst, pieceCount := runs, first, count
			p.workingSetBytes.Add(int64(count) * pageSize)
			p.beforeRunning(func() error { return p.prefetchPiece(reads, pieceRuns, pieceFirst, pieceCount) })
			runs, first, count = nil, first+count, 0
		}
	}
	for i, m := range p.image.Memories {
		for _, h := range m.Hot {
			next := hotRun{memory: i, pages: onePage(h.Page), onTrial: recordOf(h).onTrial()}
			if h.ID == 0 {
				if !next.onTrial && i < len(p.originals) {
					zeros = append(zeros, next)
				}
				continue
			}
			if n := len(runs) - 1; n >= 0 && runs[n].memory == i && runs[n].pages.End == h.Page && runs[n].onTrial == next.onTrial {
				runs[n].pages.End++
			} else {
				runs = append(runs, next)
			}
			if count++; count == image.MaxReadPages {
				flush()
			}
		}
	}
	flush()
	if len(zeros) > 0 {
		p.beforeRunning(func() error { return p.prefetchZeros(zeros) })
	}
}

func (p *Pager) prefetchPiece(reads chan struct{}, runs []hotRun, first, count int) error {
	reads <- struct{}{}
	pages, err := p.image.ReadHot(p.ctx, pace.WorkingSet, first, count)
	<-reads
	if err != nil {
		return err
	}
	defer pages.Release()
	rest := pages.Bytes
	for _, r := range runs {
		content := rest[:r.pages.count()*pageSize]
		rest = rest[len(content):]
		if err := p.installHot(r, content); err != nil {
			return err
		}
	}
	return nil
}

func (p *Pager) installHot(r hotRun, content []byte) error {
	index, shared := r.memory, (*object)(nil)
	var st *store
	if objectIndex := r.memory - len(p.originals); objectIndex < 0 {
		st = p.originals[index].store
	} else {
		shared, st = p.objects[objectIndex], p.objects[objectIndex].store
		index = slices.IndexFunc(p.layout.Spaces, func(l spaceLayout) bool {
			return slices.ContainsFunc(l.Mappings, func(m mapping) bool {
				return m.Object == objectIndex && m.objectPages().contains(r.pages.Start)
			})
		})
	}
	if r.onTrial || index < 0 {
		st.usage.putOnTrial(r.pages.Start, slices.Clone(content))
		return nil
	}
	s, err := p.waitAttached(index)
	if err != nil {
		return err
	}
	return persist(p.ctx, func() error { return s.install(shared, r.pages.Start, content) })
}

func (p *Pager) prefetchZeros(runs []hotRun) error {
	for _, r := range runs {
		s, err := p.waitAttached(r.memory)
		if err == nil {
			err = persist(p.ctx, func() error { return s.fillZeros(r.pages.Start, zeroAheadPages) })
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (p *Pager) waitAttached(index int) (*space, error) {
	o := p.originals[index]
	select {
	case <-o.attached:
		return o.space, nil
	case <-p.ctx.Done():
		return nil, context.Cause(p.ctx)
	}
}

// readAheadFiles brings the programs and libraries that a process used last time into
// the page cache. It names them by address, so it opens no path on a tenant's behalf.
func readAheadFiles(pid int, ranges []pageRange) {
	pidfd, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return
	}
	defer unix.Close(pidfd)
	for batch := range slices.Chunk(ranges, maxIovecs) {
		adviseWillNeed(pidfd, batch)
	}
}
