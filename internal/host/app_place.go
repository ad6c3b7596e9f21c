package host

import (
	"context"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/host/deploy"
)

// place is a deploy.Place: the way in which a deploy or a restore takes the app's part from its current version.
type place struct {
	app         *appPart
	net         *network
	reservation *start // not nil once it is vacated
	evicted     bool   // a version that ran
}

func (a *appPart) Place() (deploy.Place, error) {
	network, err := a.in.network()
	if err != nil {
		return nil, err
	}
	return &place{app: a, net: network}, nil
}

// Evict is that of backup.App.
func (a *appPart) Evict(ctx context.Context) (letBoot func(), _ error) {
	place, err := a.Place()
	if err != nil {
		return func() {}, err
	}
	return place.GiveBack, place.Vacate(ctx)
}

func (p *place) NextPort() int {
	in := p.app.in
	if !in.spec.Sealed.Parts[app.Web].HasProcess() {
		p.net.links.Reset(app.Web) // after a crash it still has the listener of the spent image
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	return p.app.nextPort()
}

func (p *place) AwaitOldVersions(ctx context.Context, port int) error {
	return p.app.awaitOldVersions(ctx, port)
}

func (p *place) ContestedPort(own int) (port int, contested bool) {
	return p.app.contestedPort(p.net, own)
}

func (p *place) IsVacated() bool { return p.reservation != nil }

func (p *place) Vacate(ctx context.Context) error {
	a := p.app
	drain, release := drainLimit, func() {}
	if err := context.Cause(ctx); err != nil {
		return err
	}
	a.in.mu.Lock()
	a.endStart() // first, since a version that comes up after all may be given a slow request
	if current := a.process; current != nil {
		a.in.mu.Unlock()
		drain, release = current.awaitLull(ctx, drainLimit)
		if err := context.Cause(ctx); err != nil {
			release()
			return err
		}
		a.in.mu.Lock()
	}
	old := a.unseat(p.net, drain)
	p.reservation, p.evicted = a.reserve(), old != nil
	if old != nil { // for the boot that follows if this is called off
		a.predecessor = old.gone
	}
	a.in.mu.Unlock()
	release()
	a.closeIdle()
	return a.awaitOldVersions(ctx, 0)
}

func (p *place) Fill(v deploy.Version, release app.Release, bundleDir, note string) {
	a, proc := p.app, v.(version).proc
	a.in.mu.Lock()
	defer a.in.mu.Unlock()
	relieves := a.process != nil
	a.in.changeRelease(p.net, release, bundleDir)
	p.stepDown()
	a.displace(p.net, drainLimit)
	a.status = PartStatus{Note: note, Asked: time.Now(), Relieved: relieves}
	if !a.startWorkersOnceUnlocked(proc) {
		proc.startWorkers()
	}
	a.install(proc)
}

func (p *place) Promise(release app.Release, bundleDir string) {
	in := p.app.in
	if !p.IsVacated() {
		in.SetRelease(release, bundleDir)
		p.app.closeIdle()
		return
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	in.changeRelease(p.net, release, bundleDir)
	p.evicted = false // the version that it stopped is not to come back
}

func (p *place) GiveBack() {
	p.app.in.mu.Lock()
	p.stepDown()
	p.app.in.mu.Unlock()
	if p.evicted { // its workers must not wait for a request
		p.app.bringUp()
	}
}

// stepDown ends what the deploy has asked of the parts. The caller holds mu.
func (p *place) stepDown() {
	p.app.in.cache.mode.forCandidate = false
	if p.IsVacated() {
		p.app.unreserve(p.reservation)
	}
}
