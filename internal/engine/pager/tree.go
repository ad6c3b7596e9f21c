package pager

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
)

// adopt starts to serve s. Even if it fails, s.fd stays open until Close: a kill takes time,
// and meanwhile the process would read zeros.
func (p *Pager) adopt(s *space) error {
	release, err := p.opts.Keeper.Hold(int(s.fd))
	if err != nil {
		p.fail(fmt.Errorf("keep a userfaultfd: %w", err))
		release = func() {}
	}
	s.pager, s.release = p, release
	s.mu.Lock()
	defer s.mu.Unlock()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lastSerial++
	s.serial = p.lastSerial
	p.spaces[s.serial] = s
	if err != nil {
		return context.Cause(p.ctx)
	}
	if s.pid == 0 && len(p.spaces) >= p.reapAt {
		p.reapAt = len(p.spaces) + reapSlack
		p.tasks.Go(p.reap)
	}
	s.watched = watched{pager: p, fd: int(s.fd), handle: s.serve}
	p.server.watch(&s.watched)
	return s.arm()
}

// reapSlack is how many forks may pile up before the dead ones are looked for.
const reapSlack = 8

func (p *Pager) reap() {
	for _, s := range p.listSpaces() {
		if s.gone() {
			s.close()
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.reapAt = len(p.spaces) + reapSlack
}

func (p *Pager) drop(s *space) {
	p.server.unwatch(&s.watched)
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.spaces, s.serial)
}

// listSpaces returns the spaces, oldest first.
func (p *Pager) listSpaces() []*space {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.SortedFunc(maps.Values(p.spaces), func(a, b *space) int { return cmp.Compare(a.serial, b.serial) })
}

// eachSpace visits every space, also those that are forked before their parent's visit is over.
func (p *Pager) eachSpace(visit func(*space) error) error {
	for last, found := int32(0), true; found; {
		found = false
		for _, s := range p.listSpaces() {
			if s.serial <= last {
				continue
			}
			last, found = s.serial, true
			if err := visit(s); err != nil && !errors.Is(err, errGone) {
				return err
			}
			s.mu.Lock()
			s.mu.Unlock() //nolint:staticcheck // waits for a fork event that is being applied, and for copies under way
		}
	}
	return nil
}
