package epoch

import (
	"slices"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/store/volume"
)

const (
	// A stack that can only be uploaded whole waits between two uploads, since each copy stays for a day.
	wholeUploadGapPerMiB, longestWholeUploadGap = 8 * time.Second, 6 * time.Hour
	// leastGrantBytes covers the writes that wait for a grant.
	leastGrantBytes = 1 << 20
)

// fitting says what the room does to a stack's points.
type fitting struct {
	excess []ledger.Point
	bytes  int64 // of the rest
	// isShort refuses all but routine points, and takesNone those too.
	isShort, takesNone bool
}

// fit also tells the volumes what the automatic points may still take of a short disk.
func (e *Epoch) fit(state ledger.State, sealing bool) (f fitting, err error) {
	space, machine := e.node.HistoryRoom(state), e.tenure.Machine()
	if f.isShort = space.AutomaticBytes == 0; !f.isShort {
		e.grant.LeftBytes.Store(0)
		f.excess, f.bytes, err = machine.Fit(state, space)
		return f, err
	}
	bases, archived := e.node.ArchiveBases()
	space.AutomaticBytes = space.SmallBytes
	if f.excess, f.bytes, err = machine.Fit(state, space); err != nil {
		return f, err
	}
	if archived {
		if space.AutomaticBytes = space.ArchiveBytes; sealing && space.IsBelowFloor {
			space.AutomaticBytes = space.RestingBytes
		}
		if len(f.excess) > 0 {
			f.excess, f.bytes, err = machine.Fit(state, space)
			f.excess = append(f.excess, ledger.Unneeded(state.History.Points, bases)...)
		}
	}
	kept := slices.DeleteFunc(slices.Clone(state.History.Points), func(p ledger.Point) bool { return slices.Contains(f.excess, p) })
	hasBase := slices.ContainsFunc(kept, func(p ledger.Point) bool { return slices.Contains(bases, p.ID) })
	f.takesNone = !archived || space.AutomaticBytes == 0 || space.IsBelowFloor && !hasBase && !wholeUploadIsDue(state, e.now())

	grantBytes := min(space.AutomaticBytes, space.ArchiveBytes) - f.bytes
	if len(automatic(kept)) < len(kept) { // what a mark holds would never come back
		grantBytes = 0
	}
	e.grant.LeftBytes.Store(grantBytes)
	return f, err
}

func automatic(points []ledger.Point) []ledger.Point {
	return slices.DeleteFunc(slices.Clone(points), func(p ledger.Point) bool { return p.Cause.Rank() > app.Automatic })
}

// wholeUploadIsDue counts from when the point of the last one had to go.
func wholeUploadIsDue(state ledger.State, now time.Time) bool {
	gap := time.Duration((state.DataBytes+state.DBBytes)>>20) * wholeUploadGapPerMiB
	return now.Sub(time.UnixMilli(state.History.Squeeze.UnixMS)).Abs() >= min(gap, longestWholeUploadGap)
}

// renewGrant drops the automatic points of a short disk, unless they fit and leave room for the write that waits.
func (e *Epoch) renewGrant(store *volume.Store) {
	e.renewingGrant.Lock()
	defer e.renewingGrant.Unlock()
	defer func() { _ = store.Sweep() }() // the write meets its error
	state := e.State()
	points := automatic(state.History.Points)
	if len(points) == 0 || e.isRewinding() {
		return
	}
	f, err := e.fit(state, false)
	if err != nil || !f.isShort || e.grant.LeftBytes.Load() >= leastGrantBytes && len(f.excess) == 0 {
		return
	}
	edit := ledger.Edit{Bytes: f.bytes}
	edit.Forget, edit.Squeeze = state.Thin(nil, points, e.now())
	<-e.tenure.Append(ledger.Record{Kind: ledger.KindPoint, History: &edit}) //nolint:errcheck // the write is then refused
}
