package ledger

import (
	"cmp"
	"maps"
	"slices"

	"tidewell/internal/app"
	"tidewell/internal/engine/image"
	"tidewell/internal/failpoint"
	"tidewell/internal/format"
	"tidewell/internal/peer"
	"tidewell/internal/stack/usage"
)

// How much history a stack keeps.
const (
	KeptReleases = 10
	keptFires    = 16
)

// State is what a stack's records add up to, apart from its volumes. Apply never
// changes a map or slice in place, so a copy of a State is a snapshot.
type State struct {
	Applied uint64 `cbor:"1,keyasint"`
	// Revision is the index of the last accepted record that was not a write, or the point that follows writes.
	Revision uint64 `cbor:"2,keyasint"`
	// Level is the highest of any accepted record.
	Level format.Level `cbor:"50,keyasint,omitempty" level:"5"`

	// Epoch is the index of the last activation. It is Open until its seal.
	Epoch uint64  `cbor:"3,keyasint"`
	Open  bool    `cbor:"4,keyasint,omitempty"`
	Owner peer.ID `cbor:"5,keyasint"`
	Nonce uint64  `cbor:"6,keyasint"`
	Seq   uint64  `cbor:"7,keyasint"`
	// Former is the last other node that owned the stack. It has most of the pages.
	Former peer.ID `cbor:"8,keyasint,omitempty"`

	// Failure is the last seal's, until there is a new release.
	Failure string `cbor:"21,keyasint,omitempty"`

	// Destroyed is the last seal's. No verdict depends on it, since a claim must name that seal's revision.
	Destroyed bool `cbor:"40,keyasint,omitempty"`

	// Sealed holds the images that are not spent.
	Sealed image.Sealed `cbor:"9,keyasint"`
	Used   []app.Part   `cbor:"10,keyasint,omitempty"`
	Unwell bool         `cbor:"15,keyasint,omitempty"`
	// WakeUnix is the last seal's. It outlasts an activation, whose owner may die.
	WakeUnix int64 `cbor:"20,keyasint,omitempty"`

	Releases []app.Release `cbor:"11,keyasint,omitempty"` // oldest first
	// Unstarted says that the current release was recorded untried, and that nothing has asked for it since.
	Unstarted bool    `cbor:"130,keyasint,omitempty" level:"6"`
	FiredUnix []int64 `cbor:"12,keyasint,omitempty"` // not one high-water mark, which a wrong clock could push years ahead
	Watch     Watch   `cbor:"54,keyasint,omitzero" level:"5"`
	// FiredRuns has the times that FiredUnix has dropped, for a clock that is set back.
	FiredRuns []Run `cbor:"620,keyasint,omitempty" level:"8"`

	History History `cbor:"70,keyasint,omitzero" level:"5"`
	Origin  Origin  `cbor:"80,keyasint,omitzero" level:"5"`

	Usage usage.Book `cbor:"154,keyasint,omitzero" level:"7"`

	// Domains are host names that the directory gives to no other stack while they are here. Some of the stack's may be missing.
	Domains []string `cbor:"60,keyasint,omitempty" level:"5"`

	// Suspended, unless zero, lets the app not start. The stack can still be claimed, to move or to be resumed.
	Suspended app.Suspension `cbor:"240,keyasint,omitempty" level:"7"`
	// AccountOrder is the number of the account's last order to suspend or resume that the stack has followed.
	AccountOrder int64 `cbor:"241,keyasint,omitempty" level:"7"`

	// DurableCache says that the file on the cache's volume has every value that the cache has served.
	// Without it, whatever is there is stale.
	DurableCache bool `cbor:"51,keyasint,omitempty" level:"5"`

	// The index of each volume's last write, point or rewind, to notice a volume that is older.
	DataWritten  uint64 `cbor:"13,keyasint,omitempty"`
	DBWritten    uint64 `cbor:"14,keyasint,omitempty"`
	CacheWritten uint64 `cbor:"52,keyasint,omitempty" level:"5"`
	// What each volume holds, so that a listing need not open it. Nothing is decided by these.
	DataBytes  int64 `cbor:"30,keyasint,omitempty"`
	DBBytes    int64 `cbor:"31,keyasint,omitempty"`
	CacheBytes int64 `cbor:"53,keyasint,omitempty" level:"5"`
}

// Verdict is what the replicas make of a record. They all reach the same one.
type Verdict string

// The verdicts. Only an accepted record changes anything.
const (
	Accepted  Verdict = "accepted"
	Duplicate Verdict = "duplicate" // accepted earlier
	Gap       Verdict = "gap"       // an earlier record of the sequence is missing
	Fenced    Verdict = "fenced"    // the epoch is over, or the activation came too late
	Refused   Verdict = "refused"   // it breaks a rule that no owner should
)

// Committed reports whether the record is part of the stack's history.
func (v Verdict) Committed() bool { return v == Accepted || v == Duplicate }

// Release returns the current release, if there is one.
func (s State) Release() (app.Release, bool) {
	if len(s.Releases) == 0 {
		return app.Release{}, false
	}
	return s.Releases[len(s.Releases)-1], true
}

// Standing returns what the last KindSuspend has set.
func (s State) Standing() app.Standing {
	return app.Standing{Suspension: s.Suspended, AccountOrder: s.AccountOrder}
}

// HasImage reports whether the part can wake from an image.
func (s State) HasImage(part app.Part) bool {
	sealed := s.Sealed.Parts[part]
	release, _ := s.Release()
	return !sealed.Image.IsZero() && (part != app.Web || sealed.Version == release.Version)
}

// SleepsInImages reports whether the stack is sealed, with an image of some part.
func (s State) SleepsInImages() bool { return !s.Open && slices.ContainsFunc(app.Parts, s.HasImage) }

// SleepsWell reports whether the current release was serving when it was put to sleep, and has not run since.
func (s State) SleepsWell() bool {
	release, deployed := s.Release()
	return deployed && s.Sealed.Parts[app.Web].Version == release.Version && !s.Unwell
}

// CacheMustChange reports whether a cache runs or sleeps that would boot durable and is not, or the reverse.
func (s State) CacheMustChange() bool {
	release, deployed := s.Release()
	return deployed && s.Level >= format.Five && release.WantsDurableCacheAfter(s.DurableCache) != s.DurableCache && (s.Open || s.HasImage(app.Cache))
}

// MayHaveUnseenJobs reports whether the cache may hold jobs, or the app have timed work, for which no seal has named a wake.
func (s State) MayHaveUnseenJobs() bool {
	release, _ := s.Release()
	isDurable := s.DurableCache || s.Level >= format.Five && release.WantsDurableCache() && !release.Untried // or is about to be, as in a fork
	return s.Open && !s.Unstarted && (isDurable && len(release.Workers) > 0 || release.HasTimedWork())
}

// Holds reports whether the owner of epoch may still write and answer.
func (s State) Holds(epoch uint64) bool {
	return s.Epoch == epoch && s.Open || failpoint.Removed(failpoint.Epoch)
}

// Apply judges the record at index and, if it is accepted, takes it in.
func (s *State) Apply(index uint64, r Record) Verdict {
	s.Applied = index
	if r.Kind == KindUsage {
		return s.enterUsage(r)
	}
	verdict := s.judge(r)
	if verdict != Accepted {
		return verdict
	}
	s.Level = max(s.Level, r.Level)
	if r.Epoch == s.Epoch {
		s.Seq = r.Seq
	}
	if r.revises() {
		s.Revision = index
	}
	s.Watch = cmp.Or(r.Watch, s.Watch)
	switch r.Kind {
	case KindActivate:
		if s.Owner != r.Activate.Owner {
			s.Former = s.Owner
		}
		s.Epoch, s.Open, s.Seq, s.Destroyed = index, true, 0, false
		s.Owner, s.Nonce = r.Activate.Owner, r.Activate.Nonce
		s.Usage.Epoch = usage.Amounts{}
		s.spend(r.Activate.Resume...)
	case KindWrite:
		*s.written(r.Part) = index
		s.Origin.Departed = s.Origin.Parent != "" && s.Level >= format.Six
	case KindResume:
		s.spend(r.Part)
	case KindSeal:
		s.Failure = r.Seal.Failure
		s.Open, s.Sealed, s.Used, s.Unwell = false, r.Seal.Sealed, r.Seal.Used, r.Seal.Unwell
		s.WakeUnix = r.Seal.WakeUnix
		s.Destroyed = r.Seal.Destroyed
		if r.Usage.Unix != 0 {
			s.Usage.Enter(r.Usage)
		}
		s.Usage.Epoch = usage.Amounts{}
	case KindCache:
		s.DurableCache = r.DurableCache
	case KindDomains:
		s.Domains = r.Domains
	case KindSuspend:
		s.Suspended, s.AccountOrder = r.Suspended, r.AccountOrder
	case KindFire:
		s.noteFired(r.DueUnix)
	}
	if r.Releases() {
		s.keepReleases(append(s.AllReleases(), r.Release))
		s.Failure, s.Unstarted = "", r.Release.Untried && !r.Rewinds() && s.Level >= format.Six
	} else if current, _ := s.Release(); r.Starts == current.Version {
		s.Unstarted = false
	}
	if r.Origin.Parent != "" {
		s.beginAsFork(index, r.Origin)
	}
	if r.Rewinds() {
		s.rewind(index, r.Rewind)
	} else if r.History != nil {
		s.editHistory(index, *r.History)
	}
	return Accepted
}

func (s *State) judge(r Record) Verdict {
	if r.Kind == KindActivate {
		switch {
		case s.Epoch != 0 && r.Activate.Owner == s.Owner && r.Activate.Nonce == s.Nonce:
			return Duplicate
		case r.Activate.Revision != s.Revision:
			return Fenced
		}
		return Accepted
	}
	_, sealed := s.Sealed.Parts[r.Part]
	current, _ := s.Release()
	switch {
	case r.Epoch == s.Epoch && r.Seq <= s.Seq:
		return Duplicate
	case !s.Holds(r.Epoch):
		return Fenced
	case r.Epoch == s.Epoch && r.Seq != s.Seq+1:
		return Gap
	case r.Kind == KindWrite && sealed && !failpoint.Removed(failpoint.Spend):
		return Refused // the part's image would no longer match its files
	case r.Releases() && r.Release.Version != current.Version+1, r.Rewinds() && !s.mayRewind(r), r.Origin.Parent != "" && !s.IsBlank():
		return Refused
	}
	return Accepted
}

func (s *State) spend(parts ...app.Part) {
	if failpoint.Removed(failpoint.Spend) {
		return
	}
	s.Sealed.Parts = maps.Clone(s.Sealed.Parts)
	for _, part := range parts {
		delete(s.Sealed.Parts, part)
	}
}

func (s *State) written(part app.Part) *uint64 {
	switch part {
	case app.DB:
		return &s.DBWritten
	case app.Cache:
		return &s.CacheWritten
	}
	return &s.DataWritten
}

// HeldBytes is what all volumes count together.
func (s State) HeldBytes() int64 { return s.DataBytes + s.DBBytes + s.CacheBytes }

// VolumeBytes points to what a part's volume counted against its quota after its last write.
func (s *State) VolumeBytes(part app.Part) *int64 {
	switch part {
	case app.DB:
		return &s.DBBytes
	case app.Cache:
		return &s.CacheBytes
	}
	return &s.DataBytes
}

func appendKeeping[T any](list []T, item T, most int) []T {
	return slices.Concat(list[max(0, len(list)+1-most):], []T{item})
}
