package wal

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"tidewell/internal/failpoint"
)

// MaxReigns is how many elections back two logs can be compared.
const MaxReigns = 256

// Reign names the leader that wrote the entries from First on. After a disk has gone back in time
// two leaders can have one term, but not one mark.
type Reign struct {
	_           struct{} `cbor:",toarray"`
	Term, First uint64
	Mark        uint64 // see NewMark; 0 if the entries came from a release that keeps none
}

// NewMark returns the mark of a reign that begins now: the time, and 20 random bits.
func NewMark(now time.Time, random uint64) uint64 {
	return uint64(now.UnixMilli())<<20 | random%(1<<20)
}

// History lists a log's reigns in order, and outlasts their entries. It is never changed in place.
type History []Reign

// through returns the reigns that began at or before an index.
func (h History) through(index uint64) History {
	return slices.Clip(h[:sort.Search(len(h), func(i int) bool { return h[i].First > index })])
}

// Since returns the reigns of the entries from an index on.
func (h History) Since(index uint64) History { return h[max(len(h.through(index))-1, 0):] }

func (h History) at(index uint64) (_ Reign, known bool) {
	if h = h.through(index); len(h) == 0 {
		return Reign{}, false
	}
	return h[len(h)-1], true
}

func (h History) markOf(term uint64) uint64 {
	if i := sort.Search(len(h), func(i int) bool { return h[i].Term >= term }); i < len(h) && h[i].Term == term {
		return h[i].Mark
	}
	return 0
}

// Then returns the history with one more reign.
func (h History) Then(r Reign) History { return append(slices.Clip(h[max(len(h)+1-MaxReigns, 0):]), r) }

// With returns the history once entries have replaced all after an index. Their marks are taken from source.
func (h History) With(after uint64, entries []*raftpb.Entry, source History) History {
	h = h.through(after)
	for _, entry := range entries {
		if term := entry.GetTerm(); len(h) == 0 || h[len(h)-1].Term != term {
			h = h.Then(Reign{Term: term, First: entry.GetIndex(), Mark: source.markOf(term)})
		}
	}
	return h
}

// Outgrew reports whether the reign of an index has been dropped to make room.
func (h History) Outgrew(index uint64) bool { return len(h) == MaxReigns && index < h[0].First }

// differsAt reports whether both know who wrote an entry, and disagree.
func (h History) differsAt(other History, index uint64) bool {
	a, knownHere := h.at(index)
	b, knownThere := other.at(index)
	return knownHere && knownThere && (a.Term != b.Term || marksDiffer(a.Mark, b.Mark))
}

// BranchedBefore orders two forked histories by the leaders of the first entry in which they differ.
// The later one is that which clients have seen last, if clocks are right. All replicas agree even if not.
func (h History) BranchedBefore(other History) bool {
	reigns := slices.Concat(h, other)
	slices.SortFunc(reigns, func(a, b Reign) int { return cmp.Compare(a.First, b.First) })
	for _, r := range reigns {
		if h.differsAt(other, r.First) {
			a, _ := h.at(r.First)
			b, _ := other.at(r.First)
			return cmp.Or(cmp.Compare(a.Mark, b.Mark), cmp.Compare(a.Term, b.Term)) < 0
		}
	}
	return false
}

func marksDiffer(a, b uint64) bool { return a != b && a != 0 && b != 0 }

// Lineage is what a replica shows to be compared with another. Its history may lack the beginning, but not the end.
type Lineage struct {
	History      History
	Term, Commit uint64
}

// Forked reports what Raft rules out while disks keep what they have synced. It never guesses.
func (l Lineage) Forked(other Lineage) bool {
	if len(l.History) == 0 || len(other.History) == 0 || failpoint.Removed(failpoint.Fork) {
		return false
	}
	ledTwice := func(r Reign) bool { return marksDiffer(r.Mark, l.History.markOf(r.Term)) }
	return l.History.differsAt(other.History, min(l.Commit, other.Commit)) || l.overrules(other) || other.overrules(l) ||
		slices.ContainsFunc(other.History, ledTwice)
}

// overrules reports whether the last leader of l lacked an entry that was committed by its time.
func (l Lineage) overrules(other Lineage) bool {
	return l.History[len(l.History)-1].Term >= other.Term && l.History.differsAt(other.History, other.Commit)
}

// Reigns returns the history. That of a log from an earlier release begins at its base.
func (c *Contents) Reigns() History {
	if len(c.History) > 0 {
		return c.History
	}
	return History{{Term: c.Base.Term, First: c.Base.Index}}.With(c.Base.Index, c.Entries, nil)
}

// Lineage returns that of a whole log.
func (c *Contents) Lineage() Lineage { return Lineage{c.Reigns(), c.Term, c.Commit} }

// LastWrite returns the index of the last record or change of members. The entries after it only mark elections.
func (c *Contents) LastWrite() uint64 {
	for _, entry := range slices.Backward(c.Entries) {
		if entry.GetType() != raftpb.EntryNormal || len(entry.GetData()) > 0 {
			return entry.GetIndex()
		}
	}
	return max(c.LastRecord, c.Members.Index)
}

// LastData is LastWrite without the changes of members.
func (c *Contents) LastData() uint64 {
	for _, entry := range slices.Backward(c.Entries) {
		if entry.GetType() == raftpb.EntryNormal && len(entry.GetData()) > 0 {
			return entry.GetIndex()
		}
	}
	return c.LastRecord
}

// Shares reports whether another history has this one's entries up to an index. If either
// does not reach back so far, it compares a later index, and returns that.
func (h History) Shares(other History, index uint64) (through uint64, _ bool) {
	index = max(index, h[0].First, other[0].First)
	return index, !h.differsAt(other, index)
}

// Rewound returns the log without the entries after an index, from LastWrite to Commit.
func (c *Contents) Rewound(index uint64) Contents {
	own := c.Reigns()
	rewound := Contents{State: c.State, Base: c.Base, History: own.through(index)}
	rewound.Commit, rewound.Checkpoint = index, min(c.Checkpoint, index)
	if reign, _ := own.at(index); index <= c.Base.Index {
		rewound.Base = Position{Term: reign.Term, Index: index}
	} else {
		rewound.Entries = c.Entries[:index-c.Base.Index]
	}
	return rewound
}

// Overruled returns the entries at the log's end in whose place another history has others.
func (c *Contents) Overruled(other History) []*raftpb.Entry {
	own := c.Reigns()
	if i := slices.IndexFunc(c.Entries, func(e *raftpb.Entry) bool { return own.differsAt(other, e.GetIndex()) }); i >= 0 {
		return c.Entries[i:]
	}
	return nil
}
