// Package deposit lets a node that stopped in good order prove, after a reboot, that its disk is the one it stopped with.
//
// As it stops, the node writes its marks to its disk under a random number, and leaves that number with its neighbours.
// Each confirms it to one later process only: the first that it hears from. No process takes part before so many
// neighbours have heard from it that the rest are too few to confirm another. So the marks are believed only if
// nothing has run since they were written. See journal/design/reboot-beside-dead-node.md.
package deposit

import (
	"sync"

	"tidewell/internal/cluster/peer"
	"tidewell/internal/store/group/marks"
)

// Receipt is what a stopped node keeps on its disk.
type Receipt struct {
	Number  uint64    `cbor:"1,keyasint"`
	Holders []peer.ID `cbor:"2,keyasint"`
	// Needed is how many of them must confirm it.
	Needed int                    `cbor:"3,keyasint"`
	Marks  map[string]marks.Value `cbor:"4,keyasint"`
}

// Needed returns how many of a node's witnesses must confirm a deposit, if each of its starts is heard by so many.
// It is a strict majority at least.
func Needed(witnesses, heardAtStart int) int { return max(witnesses-heardAtStart, witnesses/2) + 1 }

// Judge takes the holders' answers to one process. That may take part once the deposit is spent, and believe the marks if it is proven.
func (r Receipt) Judge(answers map[peer.ID]bool, removed func(peer.ID) bool) (spent, proven bool) {
	var unheard, confirming int
	for _, id := range r.Holders {
		if confirms, answered := answers[id]; confirms {
			confirming++
		} else if !answered && !removed(id) {
			unheard++
		}
	}
	return unheard < r.Needed, confirming >= r.Needed
}

// Safe holds other nodes' deposits. It is in memory alone: to forget one is harmless, and a disk could bring a spent one back.
// The zero value is empty.
type Safe struct {
	mu   sync.Mutex
	held map[peer.ID]entry
}

type entry struct {
	number uint64
	spent  bool
	heir   uint64 // the run that spent it
}

// Keep takes a node's deposit, in place of its last.
func (s *Safe) Keep(node peer.ID, number uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.held == nil {
		s.held = map[peer.ID]entry{}
	}
	if s.held[node].number != number {
		s.held[node] = entry{number: number}
	}
}

// Spend follows word from a process of the node that is starting. It returns the number of the node's deposit if that is this run's, and else zero.
func (s *Safe) Spend(node peer.ID, run uint64) (number uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	e, ok := s.held[node]
	if ok && !e.spent {
		e.spent, e.heir = true, run
		s.held[node] = e
	}
	if e.heir != run {
		return 0
	}
	return e.number
}
