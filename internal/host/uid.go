package host

import (
	"sync"

	"tidewell/internal/app"
)

// uids keeps the stacks that run on a node from sharing a user, and so the kernel's limits for one.
// A stack's usual uid is a hash. If another has that just now, it gets the next that is free. Nothing
// stored has a uid in it: volumes, /tmp and restored processes belong to whichever they are given.
type uids struct {
	mu     sync.Mutex
	leases map[app.ID]*uidLease
	taken  map[int]bool
}

type uidLease struct{ uid, holders int }

func newUIDs() *uids { return &uids{leases: map[app.ID]*uidLease{}, taken: map[int]bool{}} }

// lease returns the stack's uid, which stays its own until every holder has called release.
func (u *uids) lease(id app.ID) (uid int, release func()) {
	u.mu.Lock()
	defer u.mu.Unlock()
	l := u.leases[id]
	if l == nil {
		l = &uidLease{uid: id.UID()}
		for u.taken[l.uid] {
			l.uid = app.NextUID(l.uid)
		}
		u.leases[id], u.taken[l.uid] = l, true
	}
	l.holders++
	return l.uid, func() {
		u.mu.Lock()
		defer u.mu.Unlock()
		if l.holders--; l.holders == 0 {
			delete(u.leases, id)
			delete(u.taken, l.uid)
		}
	}
}
