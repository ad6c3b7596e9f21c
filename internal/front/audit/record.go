package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"syscall"
	"time"

	"tidewell/internal/clock"
	"tidewell/internal/cluster/member"
	"tidewell/internal/cluster/placement"
	"tidewell/internal/failpoint"
	"tidewell/internal/format"
	"tidewell/internal/peer"
)

// KeptFor is the least time for which a line is kept.
const KeptFor = 90 * 24 * time.Hour

const (
	addCall = "audit.add"
	// leastCopies outlive any one node.
	leastCopies = 2
	// A line goes to one more node each spareAfter. The operator does with one copy after alonePatience.
	spareAfter, alonePatience, addTimeout = time.Second, 5 * time.Second, 30 * time.Second
	maxUnwritten                          = 10_000
)

// ErrUnrecorded means that too few disks have taken a line, so its call must not go on.
var ErrUnrecorded = errors.New("nothing was done, since the call could not be written to the audit")

// Log is one node's part of the audit, and its door to the rest.
type Log struct {
	members *member.List
	clock   *clock.Clock
	logger  *slog.Logger
	files   files
	reading sync.Mutex // lets one search at a time use this node's processors
	tending sync.Mutex

	mu sync.Mutex
	// copiedTo has, for each trail on this disk, the nodes that are known to have its lines.
	copiedTo map[Trail][]peer.ID
	// unwritten are the operator's lines for which no disk had room.
	unwritten []addition
}

// New serves the lines in dir to other nodes. Run keeps their copies.
func New(dir string, members *member.List, c *clock.Clock, logger *slog.Logger) *Log {
	l := &Log{members: members, clock: c, logger: logger, files: files{dir: dir, recent: map[page]map[string]int{}}, copiedTo: map[Trail][]peer.ID{}}
	peer.Handle(members.Peers, addCall, l.serveAdd)
	peer.Handle(members.Peers, findCall, l.serveFind)
	peer.Handle(members.Peers, compareCall, l.serveCompare)
	peer.Handle(members.Peers, mergeCall, l.serveMerge)
	peer.Handle(members.Peers, unevenCall, l.serveUneven)
	peer.Handle(members.Peers, handOnCall, l.serveHandOn)
	return l
}

type addition struct {
	Page page   `cbor:"1,keyasint"`
	Line []byte `cbor:"2,keyasint"`
	// Token is set unless it is the operator's.
	Token string `cbor:"3,keyasint,omitempty"`
}

type receipt struct {
	node peer.ID
	err  error

	Spent bool `cbor:"1,keyasint,omitempty"`
	Full  bool `cbor:"2,keyasint,omitempty"`
}

func (r receipt) isCopy() bool { return r.err == nil && !r.Spent && !r.Full }

func (l *Log) serveAdd(_ context.Context, _ peer.ID, a addition) (receipt, error) {
	if err := a.Page.check(); err != nil {
		return receipt{}, err
	} else if a.Token != "" && !l.files.spend(a.Page, a.Token, len(a.Line)) {
		return receipt{Spent: true}, nil
	}
	err := l.files.add(a.Page, a.Line)
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return receipt{Full: true}, nil
	}
	l.noteHeld(a.Page.Trail)
	return receipt{}, err
}

// Record returns nil once two disks have the line. One will do in a cluster of one node, and during an upgrade.
// So it will for the operator if no other answers, and none if all that answer are full: the repair of a cluster must need nothing to work.
func (l *Log) Record(ctx context.Context, t Trail, line Line) error {
	a := addition{Page: page{t, dayOf(line.Time)}, Line: encode(line)}
	if line.Token != Operator {
		a.Token = line.Token
	}
	if failpoint.Removed(failpoint.Audit) {
		_, err := l.serveAdd(ctx, 0, a)
		return err
	}
	mayBeAlone := a.Token == "" || l.members.Count() == 1 || l.members.Level() < format.Seven
	receipts := l.spread(ctx, a, mayBeAlone)
	switch copies := len(holdersIn(receipts)); {
	case slices.ContainsFunc(receipts, func(r receipt) bool { return r.Spent }) && copies < leastCopies:
		return fmt.Errorf("the token %s, or its account, %w", line.Token, ErrSpent)
	case ctx.Err() != nil:
		return ctx.Err()
	case copies >= leastCopies, copies > 0 && mayBeAlone:
	case a.Token == "" && slices.ContainsFunc(receipts, func(r receipt) bool { return r.Full }):
		l.keepUnwritten(a)
	default:
		return fmt.Errorf("%w: %s", ErrUnrecorded, l.explain(receipts))
	}
	l.logger.Info("audit", "line", line)
	return nil
}

func holdersIn(receipts []receipt) (nodes []peer.ID) {
	for _, r := range receipts {
		if r.isCopy() {
			nodes = append(nodes, r.node)
		}
	}
	return nodes
}

func (l *Log) explain(receipts []receipt) string {
	for _, r := range receipts {
		if r.Full {
			return "the disk of " + l.members.Name(r.node) + " is full"
		} else if r.err != nil {
			return fmt.Sprintf("%s: %v", l.members.Name(r.node), r.err)
		}
	}
	return "too few nodes have answered"
}

// sparesFor lists this node first among those that are up. One that is listed as down is worth waiting for only if the call would fail without it.
func (l *Log) sparesFor(holders []peer.ID, others []member.Node, mayBeAlone bool) (spares []peer.ID) {
	self := l.members.Peers.Self()
	if !slices.Contains(holders, self) {
		spares = append(spares, self)
	}
	slices.SortStableFunc(others, func(a, b member.Node) int { return cmp.Compare(a.Health, b.Health) })
	for _, n := range others {
		if n.ID != self && (n.Health == member.Up || !mayBeAlone) {
			spares = append(spares, n.ID)
		}
	}
	return spares
}

// spread sends a line to its trail's nodes, and to a spare for each that fails or is slow. The third copy is not waited for.
func (l *Log) spread(ctx context.Context, a addition, mayBeAlone bool) (receipts []receipt) {
	fit, others := l.nodesFor(a.Page.Trail)
	holders := placement.IDs(fit)
	queue := slices.Concat(holders, l.sparesFor(holders, others, mayBeAlone))
	news, open := make(chan receipt, len(queue)), 0
	sendNext := func() {
		if len(queue) > 0 {
			go func(node peer.ID) { news <- l.send(node, a) }(queue[0])
			queue, open = queue[1:], open+1
		}
	}
	for range max(len(holders), leastCopies) {
		sendNext()
	}
	defer func() { go l.followUp(a.Page.Trail, holders, slices.Clone(receipts), news, open) }()
	began, spare := time.Now(), time.NewTicker(spareAfter)
	defer spare.Stop()
	for open > 0 && len(holdersIn(receipts)) < leastCopies {
		select {
		case r := <-news:
			if receipts, open = append(receipts, r), open-1; !r.isCopy() && !r.Spent {
				sendNext()
			} else if r.Spent {
				queue = nil
			}
		case <-spare.C:
			if mayBeAlone && len(holdersIn(receipts)) > 0 && time.Since(began) >= alonePatience {
				return receipts
			}
			sendNext()
		case <-ctx.Done():
			return receipts
		}
	}
	return receipts
}

func (l *Log) send(node peer.ID, a addition) receipt {
	r, err := ask[receipt](l.members.Context(), l, node, addCall, a)
	r.node, r.err = node, err
	return r
}

// ask gives up on a node that falls silent.
func ask[Answer any](ctx context.Context, l *Log, node peer.ID, call string, request any) (Answer, error) {
	ctx, cancel := context.WithTimeout(ctx, addTimeout)
	defer cancel()
	ctx, stop := l.members.Peers.WhileAnswering(ctx, node)
	defer stop()
	return peer.Call[Answer](ctx, l.members.Peers, node, call, request)
}

// followUp has a line copied later to the holders that have missed it.
func (l *Log) followUp(t Trail, holders []peer.ID, receipts []receipt, news <-chan receipt, open int) {
	for range open {
		receipts = append(receipts, <-news)
	}
	has := holdersIn(receipts)
	if slices.ContainsFunc(holders, func(node peer.ID) bool { return !slices.Contains(has, node) }) || len(holders) < placement.Copies {
		for _, node := range has {
			_, _ = ask[struct{}](l.members.Context(), l, node, unevenCall, t) // the daily round makes up for it
		}
	}
}

func (l *Log) keepUnwritten(a addition) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.unwritten) < maxUnwritten {
		l.unwritten = append(l.unwritten, a)
	}
}
