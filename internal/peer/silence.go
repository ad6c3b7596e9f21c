package peer

import (
	"context"
	"sync"
	"time"

	"tidewell/internal/wait"
)

const (
	// silentPing is the longest that one ping is waited for. One that fails in under a tenth
	// of this was refused, which needs no patience.
	silentPing = 2 * time.Second
	// silenceMemory is how long a silent node is still pinged after anyone last asked about it.
	silenceMemory = 30 * time.Second
	stallMemory   = 15 * time.Second
	// A silence is counted every silenceTick. Of a longer gap than silenceStall the rest
	// does not count: this node was not running, and the answer may lie unread.
	silenceTick, silenceStall = 50 * time.Millisecond, 100 * time.Millisecond
)

// Silences knows since when each node has left pings unanswered, so that only the first
// requests for a dead node's stacks have to wait for it. It decides nothing that must be right.
type Silences struct {
	ping func(context.Context, ID) error

	mu   sync.Mutex
	open map[ID]*silence
	// stalls has the longest silence that each node has lately ended by answering.
	stalls map[ID]stall
}

type stall struct {
	length time.Duration
	ended  time.Time
}

type silence struct {
	over chan struct{}
	err  error // set before over is closed

	// Guarded by Silences.mu:
	length             time.Duration
	countedAt, askedAt time.Time
}

// count needs Silences.mu.
func (s *silence) count() time.Duration {
	now := time.Now()
	s.length, s.countedAt = s.length+min(now.Sub(s.countedAt), silenceStall), now
	return s.length
}

func (s *Silences) count(current *silence) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return current.count()
}

// NewSilences returns a Silences that has no goroutine while all nodes answer.
func NewSilences(ping func(context.Context, ID) error) *Silences {
	return &Silences{ping: ping, open: map[ID]*silence{}, stalls: map[ID]stall{}}
}

// LongestStall returns the longest silence that the node has lately ended by answering.
func (s *Silences) LongestStall(node ID) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.longestStall(node)
}

// longestStall needs mu.
func (s *Silences) longestStall(node ID) time.Duration {
	if time.Since(s.stalls[node].ended) > stallMemory {
		delete(s.stalls, node)
	}
	return s.stalls[node].length
}

// Exceeds reports whether the node is already known to have been silent for this long.
func (s *Silences) Exceeds(node ID, patience time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	current := s.open[node]
	if current == nil {
		return false
	}
	current.askedAt = time.Now()
	return current.count() >= patience
}

// Answers reports whether the node answers a ping before it has been silent for the given
// time, and before ctx ends.
func (s *Silences) Answers(ctx context.Context, node ID, patience time.Duration) bool {
	s.mu.Lock()
	current := s.open[node]
	if current == nil {
		current = &silence{countedAt: time.Now(), over: make(chan struct{})}
		s.open[node] = current
		go s.probe(node, current)
	}
	current.askedAt = time.Now()
	s.mu.Unlock()

	for left := patience - s.count(current); left > 0 && ctx.Err() == nil; left = patience - s.count(current) {
		select {
		case <-current.over:
			return current.err == nil
		case <-time.After(left):
		case <-ctx.Done():
		}
	}
	return false
}

// AnswersAnew is Answers for a ping that is sent after the call. One that is under way may have been a dying node's last.
func (s *Silences) AnswersAnew(ctx context.Context, node ID, patience time.Duration) bool {
	s.mu.Lock()
	underWay := s.open[node] != nil
	s.mu.Unlock()
	return (!underWay || s.Answers(ctx, node, patience)) && s.Answers(ctx, node, patience)
}

func (s *Silences) probe(node ID, current *silence) {
	defer close(current.over)
	counting, stop := context.WithCancel(context.Background())
	defer stop()
	go func() {
		for wait.For(counting, silenceTick) {
			s.count(current)
		}
	}()
	for again := true; again; {
		began := time.Now()
		ctx, cancel := context.WithTimeout(context.Background(), silentPing)
		current.err = s.ping(ctx, node)
		cancel()
		s.mu.Lock()
		if again = current.err != nil && time.Since(began) > silentPing/10 && time.Since(current.askedAt) < silenceMemory; !again {
			delete(s.open, node)
		}
		if length := current.count(); current.err == nil && length > max(silenceStall, s.longestStall(node)/2) {
			s.stalls[node] = stall{max(length, s.longestStall(node)), time.Now()}
		}
		s.mu.Unlock()
	}
}
