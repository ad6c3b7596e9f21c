package host

import (
	"context"
	"sync"
	"time"

	"tidewell/internal/app"
)

// guest is work beside a stack's parts: a command, a candidate, a backup or a restore.
type guest struct {
	ctx   context.Context // ends with the caller's, at Kill, and at EndGuests
	end   context.CancelCauseFunc
	leave func()
	left  chan struct{}
}

// admitGuest prepares the stack for a process beside its parts, and keeps it from
// freezing until the guest leaves. In between, the caller may spawn.
func (in *Instance) admitGuest(ctx context.Context) (*guest, error) {
	return in.admitGuestDespite(ctx, func(error) bool { return false })
}

// admitGuestDespite is admitGuest for work that can do without a part whose start has failed in some way.
func (in *Instance) admitGuestDespite(ctx context.Context, excused func(error) bool) (*guest, error) {
	g, err := in.addGuest(ctx)
	if err != nil {
		return nil, err
	}
	// A guest writes to /data as the app does.
	if err = in.spec.Spend(g.ctx, app.Web); err == nil {
		err = in.ensureAll(g.ctx, in.usedServers()...)
	}
	if err == nil {
		err = in.LeaveNoWebImage(g.ctx)
	}
	if err == nil || excused(err) {
		err = in.settleRestore(g.ctx)
	}
	if err != nil {
		defer g.leave()
		return nil, g.blame(err)
	}
	return g, nil
}

func (in *Instance) addGuest(ctx context.Context) (*guest, error) {
	if err := in.lockAwake(ctx); err != nil {
		return nil, err
	}
	defer in.mu.Unlock()
	for refusal := range in.refusals {
		return nil, *refusal
	}
	ctx, unbind := in.bound(ctx)
	g := &guest{left: make(chan struct{})}
	g.ctx, g.end = context.WithCancelCause(ctx)
	g.leave = sync.OnceFunc(func() {
		unbind()
		in.mu.Lock()
		defer in.mu.Unlock()
		delete(in.guests, g)
		in.traffic.lastServed = time.Now()
		close(g.left)
		in.work.Done()
	})
	in.guests[g] = struct{}{}
	in.work.Add(1)
	return g, nil
}

// blame returns why the guest was ended, if it was, in place of the failure that followed.
func (g *guest) blame(err error) error {
	if err != nil && g.ctx.Err() != nil {
		return context.Cause(g.ctx)
	}
	return err
}

// EndGuests kills the commands, deploys, backups and restores that run beside the parts, and returns once they
// have left. They fail with cause, and so do new ones until readmit is called, which is due also after an error.
// A deploy whose version is up, or a restore that has committed, is waited for.
func (in *Instance) EndGuests(ctx context.Context, cause error) (readmit func(), _ error) {
	return in.endGuestsBut(ctx, nil, cause)
}

func (in *Instance) endGuestsBut(ctx context.Context, spared *guest, cause error) (readmit func(), _ error) {
	var ended []*guest
	in.mu.Lock()
	in.refusals[&cause] = struct{}{}
	for g := range in.guests {
		if g != spared {
			g.end(cause)
			ended = append(ended, g)
		}
	}
	in.mu.Unlock()
	readmit = func() {
		in.mu.Lock()
		defer in.mu.Unlock()
		delete(in.refusals, &cause)
	}
	for _, g := range ended {
		if err := in.wait(ctx, g.left); err != nil {
			return readmit, err
		}
	}
	return readmit, nil
}
