package audit

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"tidewell/internal/cluster/placement"
	"tidewell/internal/failpoint"
	"tidewell/internal/format"
	"tidewell/internal/peer"
	"tidewell/internal/wait"
)

// A node gives what it has of a trail to each of the trail's holders. It deletes lines only by age, so no two nodes can each rely on the other.

const (
	compareCall, mergeCall, unevenCall, handOnCall = "audit.compare", "audit.merge", "audit.uneven", "audit.hand-on"

	tendGap, leastTendGap = 10 * time.Second, time.Second
	// roundGap is how often all is compared, for the sake of damaged and old disks.
	roundGap   = 24 * time.Hour
	mergeBytes = 4 << 20
)

type comparison struct {
	Trail   Trail             `cbor:"1,keyasint"`
	Digests map[string]uint64 `cbor:"2,keyasint"` // by day
}

// serveCompare returns the days of which this node has other lines.
func (l *Log) serveCompare(_ context.Context, _ peer.ID, c comparison) (differing []string, _ error) {
	for day, digest := range c.Digests {
		p := page{c.Trail, day}
		if err := p.check(); err != nil {
			return nil, err
		} else if own, err := l.files.digest(p); err != nil {
			return nil, err
		} else if own != digest {
			differing = append(differing, day)
		}
	}
	return differing, nil
}

func (l *Log) serveMerge(_ context.Context, _ peer.ID, a addition) (struct{}, error) {
	if err := a.Page.check(); err != nil {
		return struct{}{}, err
	}
	defer l.noteUneven(a.Page.Trail) // its sender may not live to give the others theirs
	return struct{}{}, l.files.merge(a.Page, a.Line)
}

func (l *Log) serveUneven(_ context.Context, _ peer.ID, t Trail) (struct{}, error) {
	if t.IsValid() {
		l.noteUneven(t)
	}
	return struct{}{}, nil
}

func (l *Log) noteUneven(t Trail) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.copiedTo[t] = nil
}

func (l *Log) noteHeld(t Trail) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, known := l.copiedTo[t]; !known {
		l.copiedTo[t] = nil
	}
}

// Run keeps each trail on the nodes that should have it, and deletes old lines, until ctx ends.
func (l *Log) Run(ctx context.Context) {
	if failpoint.Removed(failpoint.Audit) {
		return
	}
	returned := make(chan struct{}, 1)
	l.members.OnUp(func(peer.ID) {
		select {
		case returned <- struct{}{}:
		default:
		}
	})
	var round time.Time
	for isFailing := false; wait.For(ctx, leastTendGap); {
		select {
		case <-returned:
		case <-time.After(tendGap):
		case <-ctx.Done():
			return
		}
		var err error
		if time.Since(round) > roundGap {
			round, err = time.Now(), errors.Join(l.expire(), l.doubtAll())
		}
		if err = errors.Join(err, l.tend(ctx)); err != nil && !isFailing && ctx.Err() == nil {
			l.logger.Warn("the audit lacks copies; it will be tried again", "error", err)
		}
		isFailing = err != nil
	}
}

// expire deletes nothing if the time is not confirmed. The next round makes up for it.
func (l *Log) expire() error {
	l.files.forgetBefore(l.clock.Now())
	return l.files.expire(l.clock.Earliest(KeptFor))
}

func (l *Log) doubtAll() error {
	l.files.digests.Clear()
	trails, err := l.files.trails()
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.copiedTo, func(_ Trail, nodes []peer.ID) bool { return nodes != nil })
	for _, t := range trails {
		l.copiedTo[t] = nil
	}
	return err
}

// tend returns the first failure, and asks no node again that has had one.
func (l *Log) tend(ctx context.Context) (first error) {
	l.tending.Lock()
	defer l.tending.Unlock()
	first = l.writeUnwritten(ctx)
	l.mu.Lock()
	trails := slices.Collect(maps.Keys(l.copiedTo))
	l.mu.Unlock()
	failed := map[peer.ID]bool{}
	for _, t := range trails {
		for _, node := range l.takeLacking(t) {
			if !failed[node] {
				err := l.copyTo(ctx, t, node)
				if failed[node] = err != nil; err == nil {
					continue
				} else if first == nil {
					first = fmt.Errorf("copy the audit to %s: %w", l.members.Name(node), err)
				}
			}
			l.noteLacking(t, node)
		}
	}
	return first
}

// takeLacking counts the holders as served before they are, so that a line which comes meanwhile takes that back.
func (l *Log) takeLacking(t Trail) []peer.ID {
	holders, _ := l.nodesFor(t)
	l.mu.Lock()
	defer l.mu.Unlock()
	before := l.copiedTo[t]
	l.copiedTo[t] = append([]peer.ID{}, placement.IDs(holders)...)
	return slices.DeleteFunc(placement.IDs(holders), func(node peer.ID) bool { return node == l.members.Peers.Self() || slices.Contains(before, node) })
}

func (l *Log) noteLacking(t Trail, node peer.ID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.copiedTo[t] = slices.DeleteFunc(l.copiedTo[t], func(other peer.ID) bool { return other == node })
}

func (l *Log) writeUnwritten(ctx context.Context) error {
	l.mu.Lock()
	waiting := slices.Clone(l.unwritten)
	l.mu.Unlock()
	for _, a := range waiting {
		if receipts := l.spread(ctx, a, true); len(holdersIn(receipts)) == 0 {
			return errors.New(l.explain(receipts))
		}
		l.mu.Lock()
		l.unwritten = l.unwritten[1:]
		l.mu.Unlock()
	}
	return nil
}

func (l *Log) copyTo(ctx context.Context, t Trail, node peer.ID) error {
	pages, err := l.files.pagesOf(t)
	if err != nil {
		return err
	}
	c, now := comparison{Trail: t, Digests: map[string]uint64{}}, l.clock.Earliest(KeptFor)
	for _, p := range pages {
		if digest, err := l.files.digest(p); err != nil { // the other copies must do
			l.logger.Warn("a page of the audit cannot be read", "error", err)
		} else if !isExpired(p, now) {
			c.Digests[p.Day] = digest
		}
	}
	differing, err := ask[[]string](ctx, l, node, compareCall, c)
	for _, p := range pages {
		if err == nil && slices.Contains(differing, p.Day) {
			err = l.sendPage(ctx, p, node)
		}
	}
	return err
}

func (l *Log) sendPage(ctx context.Context, p page, node peer.ID) error {
	content, err := l.files.read(p)
	for err == nil && len(content) > 0 {
		end := min(len(content), mergeBytes)
		for end < len(content) && content[end] != '\n' {
			end++
		}
		_, err = ask[struct{}](ctx, l, node, mergeCall, addition{Page: p, Line: content[:end]})
		content = content[end:]
	}
	return err
}

// HandOn returns once the other nodes have all the lines of one that is drained.
func (l *Log) HandOn(ctx context.Context, node peer.ID) error {
	if l.members.LevelOf(node) < format.Seven || l.members.Lost(node, 0) {
		return nil
	}
	ctx, stop := l.members.Peers.WhileAnswering(ctx, node)
	defer stop()
	_, err := peer.Call[struct{}](ctx, l.members.Peers, node, handOnCall, struct{}{})
	return err
}

func (l *Log) serveHandOn(ctx context.Context, _ peer.ID, _ struct{}) (struct{}, error) {
	if err := l.doubtAll(); err != nil {
		l.logger.Warn("a part of the audit cannot be read", "error", err) // a failing disk is a reason to drain
	}
	return struct{}{}, l.tend(ctx)
}
