package core

import (
	"slices"
	"sort"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"tidewell/internal/store/group/wal"
)

// entryOverheadBytes is about what an entry costs in memory beyond its data.
const entryOverheadBytes = 128

// memoryLog is the loaded log, and Raft's storage. It includes entries that are
// not on disk yet; Raft tracks those itself.
type memoryLog struct {
	held    wal.Contents // without its State
	state   *wal.State
	history wal.History
	// totals[i] is the running size up to entry held.Base.Index+i.
	totals []int
}

func newMemoryLog(stored wal.Contents, state *wal.State) *memoryLog {
	l := &memoryLog{held: wal.Contents{Base: stored.Base}, state: state, history: stored.Reigns(), totals: []int{0}}
	l.append(stored.Entries)
	return l
}

func (l *memoryLog) base() uint64       { return l.held.Base.Index }
func (l *memoryLog) last() wal.Position { return l.held.Last() }

func (l *memoryLog) has(p wal.Position) bool {
	at, ok := l.held.At(p.Index)
	return ok && at == p
}

// append adds entries, in place of any from the same index on.
func (l *memoryLog) append(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	if keep := int(entries[0].GetIndex() - l.base() - 1); keep < len(l.held.Entries) {
		l.held.Entries = slices.Clip(l.held.Entries[:keep]) // others may still read the old ones
		l.totals = l.totals[:keep+1]
	}
	l.held.Entries = append(l.held.Entries, entries...)
	for _, entry := range entries {
		l.totals = append(l.totals, l.totals[len(l.totals)-1]+len(entry.GetData())+entryOverheadBytes)
	}
}

// bytesBetween returns the size of the entries after one index, up to another.
func (l *memoryLog) bytesBetween(after, through uint64) int {
	return l.totals[through-l.base()] - l.totals[after-l.base()]
}

// after returns the state, and the entries after an index that is held.
func (l *memoryLog) after(index uint64) wal.Contents {
	base, _ := l.held.At(index)
	return wal.Contents{State: *l.state, Base: base, History: l.history, Entries: slices.Clip(l.held.Entries[index-l.base():])}
}

// reach returns the earliest index from which the entries up to through fit in limitBytes.
func (l *memoryLog) reach(through uint64, limitBytes int) uint64 {
	return l.base() + uint64(sort.SearchInts(l.totals, l.totals[through-l.base()]-limitBytes))
}

// dropThrough forgets the entries up to an index.
func (l *memoryLog) dropThrough(index uint64) {
	if index > l.base() {
		l.totals = slices.Clone(l.totals[index-l.base():])
		rest := l.after(index)
		l.held = wal.Contents{Base: rest.Base, Entries: slices.Clone(rest.Entries)}
	}
}

func (l *memoryLog) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	hard := &raftpb.HardState{Term: new(l.state.Term), Vote: new(uint64(l.state.Vote)), Commit: new(l.state.Commit)}
	return hard, confState(l.state.Members), nil
}

func (l *memoryLog) Entries(lo, hi, maxBytes uint64) ([]*raftpb.Entry, error) {
	if lo <= l.base() {
		return nil, raft.ErrCompacted
	}
	if hi > l.last().Index+1 {
		return nil, raft.ErrUnavailable
	}
	end := lo + 1
	for end < hi && uint64(l.bytesBetween(lo-1, end)) <= maxBytes {
		end++
	}
	return slices.Clip(l.held.Entries[lo-l.base()-1 : end-l.base()-1]), nil
}

func (l *memoryLog) Term(index uint64) (uint64, error) {
	if at, ok := l.held.At(index); ok {
		return at.Term, nil
	} else if index < l.base() {
		return 0, raft.ErrCompacted
	}
	return 0, raft.ErrUnavailable
}

func (l *memoryLog) LastIndex() (uint64, error)  { return l.last().Index, nil }
func (l *memoryLog) FirstIndex() (uint64, error) { return l.base() + 1, nil }

// Snapshot only says where the log begins. A follower that ends before that fetches a copy.
func (l *memoryLog) Snapshot() (*raftpb.Snapshot, error) {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Index: new(l.base()), Term: new(l.held.Base.Term), ConfState: confState(l.state.Members),
	}}, nil
}
