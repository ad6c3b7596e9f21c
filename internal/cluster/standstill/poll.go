package standstill

import (
	"context"
	"errors"
	"sync"
	"time"

	"tidewell/internal/cluster/member"
	"tidewell/internal/peer"
	"tidewell/internal/store/group/marks"
)

const (
	clockCall    = "standstill.clock"
	pollPatience = 2 * time.Second
	pollGap      = time.Second
)

// Poll returns fresh prefaces of other nodes, and whether any is silent. It fails once this node is stopping.
type Poll func() (_ map[peer.ID][]byte, anySilent bool, _ error)

// PollAmong returns a Poll of the node's neighbours, and answers theirs.
func (w *Watch) PollAmong(members *member.List) Poll {
	peer.Handle(members.Peers, clockCall, func(context.Context, peer.ID, struct{}) ([]byte, error) { return w.Preface(), nil })
	return func() (_ map[peer.ID][]byte, anySilent bool, _ error) {
		ctx, cancel := context.WithTimeout(members.Context(), pollPatience)
		defer cancel()
		prefaces := map[peer.ID][]byte{}
		var mu sync.Mutex
		var calls sync.WaitGroup
		for _, n := range members.Neighbours()[1:] {
			calls.Go(func() {
				preface, err := peer.Call[[]byte](ctx, members.Peers, n.ID, clockCall, struct{}{}) // an earlier release refuses
				mu.Lock()
				defer mu.Unlock()
				prefaces[n.ID] = preface
				anySilent = anySilent || errors.Is(err, peer.ErrUnreachable) || ctx.Err() != nil
			})
		}
		calls.Wait()
		return prefaces, anySilent, members.Context().Err()
	}
}

// verdict is what this machine did while another's lead leapt.
type verdict int

const (
	undecided verdict = iota
	abandoned
	ran
	stoodStill
)

// judge goes by most of the machines that can tell. The leaper alone decides nothing while another may yet answer.
func (w *Watch) judge(table *marks.Table, leaper peer.ID) verdict {
	before := lastReading(table, leaper)
	held, leapt := map[uint64]bool{}, map[uint64]bool{before.boot: true}
	prefaces, anySilent, err := w.poll()
	for from, preface := range prefaces {
		now, ok := w.read(preface, 0)
		last := lastReading(table, from)
		first, _ := table.Get(firstKey + from.String())
		switch {
		case !ok || now.boot != last.boot || now.boot == before.boot:
		case now.leapsFrom(last):
			leapt[now.boot] = true
		case time.Duration(first[1]) <= before.at+slack: // else it may have been first read after a standstill
			held[now.boot] = true
		}
	}
	switch {
	case err != nil:
		return abandoned
	case len(held) >= len(leapt):
		return ran
	case len(leapt) == 1 && anySilent:
		return undecided
	}
	return stoodStill
}
