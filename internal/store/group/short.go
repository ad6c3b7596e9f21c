package group

import (
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"tidewell/internal/peer"
	"tidewell/internal/store/group/wire"
	"tidewell/internal/store/room"
)

// A group whose other voters have room writes on, which would fill a follower's short disk. So that follower
// ignores the entries of the groups that write most, as if they were lost on the way. It goes on voting, and
// takes entries again once it has room, or as soon as the quorum waits for it.
const (
	freeReadingGap = 20 * time.Millisecond
	// A follower that sees no commit for stalledAfter is needed. The cause may be a mere hitch of another disk,
	// so once commits go on it stays needed only for neededFor, and for neededBytes.
	stalledAfter, neededFor = 2 * time.Second, 30 * time.Second
	neededBytes             = 4 << 20
)

// freeReading is a recent figure of the disk's room, which no message waits for.
type freeReading struct {
	bytes, unixNano atomic.Int64 // bytes is zero until the first reading
}

func (h *Host) recentFreeBytes() (_ int64, known bool) {
	if h.opts.Outvoted == nil {
		return 0, false
	}
	now, last := h.opts.Scheduler.Now().UnixNano(), h.free.unixNano.Load()
	if time.Duration(now-last).Abs() >= freeReadingGap && h.free.unixNano.CompareAndSwap(last, now) {
		h.spawn(func() {
			if free, err := h.opts.FreeBytes(); err == nil {
				h.free.bytes.Store(free + 1)
			}
		})
	}
	free := h.free.bytes.Load()
	return free - 1, free > 0
}

// shortage is what a follower keeps while its disk is short.
type shortage struct {
	takenBytes int64
	// fetchAt is zero unless it is left behind. A diff then tells whether the group has given room back.
	fetchAt time.Time

	commit                 uint64
	stalledSince, neededTo time.Time
	neededUpToBytes        int64 // of takenBytes
}

// isLeftBehind reports whether a message is to be ignored for lack of room. The caller holds s.mu.
func (s *slot) isLeftBehind(from peer.ID, m *wire.Message) bool {
	if kind := m.Raft.GetType(); m.Kind != wire.Raft || kind != raftpb.MsgApp && kind != raftpb.MsgHeartbeat && kind != raftpb.MsgSnap {
		return false
	}
	free, known := s.host.recentFreeBytes()
	isShort := known && room.IsShort(0, free)
	if !isShort && (!s.cramped || !known) {
		s.short = nil
		return false
	}
	if s.short == nil {
		s.short = new(shortage)
	}
	short, now := s.short, s.host.opts.Scheduler.Now()
	if short.noteCommit(m, now); short.isNeeded(now) {
		s.retryAt = time.Time{}
	}
	// Each group may take a third as much as it leaves, so those that write little keep their third copy.
	if !isShort || 3*short.takenBytes <= free || !s.isDispensable(free) {
		short.fetchAt = time.Time{}
		if isShort && !room.IsExhausted(free) { // else its writes fail by themselves
			for _, entry := range m.Raft.GetEntries() {
				short.takenBytes += int64(len(entry.GetData()))
			}
		}
		return false
	}
	if short.fetchAt.IsZero() {
		short.fetchAt = now.Add(maxCrampedRest)
		s.host.opts.Logger.Warn("replica is left behind until this disk has room", "group", s.id, "free_mib", free>>20)
	}
	if len(m.Raft.GetEntries()) == 0 {
		return false
	}
	if s.live != nil {
		s.fetchCopy(from)
	}
	return true
}

func (short *shortage) noteCommit(m *wire.Message, now time.Time) {
	switch {
	case m.Last.Index <= m.Commit:
		short.stalledSince = time.Time{}
	case m.Commit != short.commit || short.stalledSince.IsZero():
		short.commit, short.stalledSince = m.Commit, now
	case now.Sub(short.stalledSince) >= stalledAfter:
		short.neededTo, short.neededUpToBytes = now.Add(neededFor), short.takenBytes+neededBytes
	}
}

func (short *shortage) isNeeded(now time.Time) bool {
	return short != nil && now.Before(short.neededTo) && short.takenBytes < short.neededUpToBytes
}

// putsFetchOff lets a replica that is left behind fetch only now and then.
func (short *shortage) putsFetchOff(now time.Time) bool {
	if short == nil || short.fetchAt.IsZero() {
		return false
	} else if now.Before(short.fetchAt) {
		return true
	}
	short.fetchAt = now.Add(maxCrampedRest)
	return false
}

// isDispensable reports whether the group commits without this replica, on disks with clearly more than so much room.
// The caller holds s.mu.
func (s *slot) isDispensable(freeBytes int64) bool {
	opts := &s.host.opts
	if opts.Outvoted == nil || s.short.isNeeded(opts.Scheduler.Now()) {
		return false
	}
	members := s.lastMembers
	if s.live != nil {
		members = s.live.core.Members()
	}
	return opts.Outvoted(members.Voters, freeBytes)
}
