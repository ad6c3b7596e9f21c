package host

import (
	"context"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/host/guest"
)

// admitGuest prepares the stack for a process beside its parts, and keeps it from
// freezing until the guest leaves. In between, the caller may spawn.
func (in *Instance) admitGuest(ctx context.Context) (*guest.Guest, error) {
	return in.admitGuestDespite(ctx, nil)
}

// admitGuestDespite is admitGuest for work that can do without a part whose start has failed in some way.
func (in *Instance) admitGuestDespite(ctx context.Context, excused func(error) bool) (*guest.Guest, error) {
	g, err := in.addGuest(ctx)
	if err != nil {
		return nil, err
	}
	// A guest writes to /data as the app does.
	if err = in.spec.Spend(g.Context(), app.Web); err == nil {
		err = in.ensureAll(g.Context(), in.usedServers()...)
	}
	if err == nil {
		err = in.LeaveNoWebImage(g.Context())
	}
	if err == nil || excused != nil && excused(err) {
		err = in.SettleRestore(g.Context())
	}
	if err != nil {
		defer g.Leave()
		return nil, g.Blame(err)
	}
	return g, nil
}

// addGuest is admitGuest without its preparations. The guest's context also ends at Kill.
func (in *Instance) addGuest(ctx context.Context) (*guest.Guest, error) {
	if err := in.lockAwake(ctx); err != nil {
		return nil, err
	}
	defer in.mu.Unlock()
	ctx, unbind := in.bound(ctx)
	g, err := in.guests.Add(ctx, func() {
		unbind()
		in.traffic.lastServed = time.Now()
		in.work.Done()
	})
	if err != nil {
		unbind()
		return nil, err
	}
	in.work.Add(1)
	return g, nil
}

// EndGuests kills the commands, deploys, backups and restores that run beside the parts, and returns once they
// have left. They fail with cause, and so do new ones until readmit is called, which is due also after an error.
// A deploy whose version is up, or a restore that has committed, is waited for.
func (in *Instance) EndGuests(ctx context.Context, cause error) (readmit func(), _ error) {
	return in.guests.End(ctx, cause)
}
