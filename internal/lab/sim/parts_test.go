package sim_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/engine/image"
	"tidewell/internal/host"
	"tidewell/internal/host/sandbox"
	"tidewell/internal/lab/sim"
	"tidewell/internal/peer"
	"tidewell/internal/stack"
	"tidewell/internal/stack/standby"
	"tidewell/internal/store/volume"
	"tidewell/internal/wait"
)

// memory is what a fake part holds: the database its rows, and the cache one value.
type memory struct {
	rows  []int
	value int
}

// images is every node's image folder.
type images struct {
	drafts      bool // stacks have enough memory for a draft to take time
	mu          sync.Mutex
	saved       map[image.Ref]memory
	held        map[peer.ID]map[image.Ref]bool
	ran         map[image.Ref]bool
	full        peer.ID       // takes no copies
	slow        peer.ID       // takes a minute over each copy
	saveTime    time.Duration // is added to each save
	pruneTime   time.Duration
	wakeAt      time.Time // what each seal asks for
	refuses     func(peer.ID) bool
	onStart     func(node peer.ID, name app.Part, origin host.Origin) // may be nil
	failsToSave func(app.ID) bool                                     // may be nil
	stopTime    time.Duration                                         // of a version that was replaced
	badSaves    atomic.Int64                                          // so many fail
	stuck       atomic.Uint64                                         // the node whose folder cannot be read for now
	hasGuest    atomic.Bool                                           // until it is ended
	dbBlocked   atomic.Bool                                           // a thread of the database hangs in the kernel
	blocked     atomic.Bool                                           // a thread of the app hangs in the kernel
	paging      atomic.Bool                                           // parts wait for their pages without a break
}

// runner stands in for one process's host, bundles and standby.
type runner struct {
	*sim.Process
	world  *sim.World
	dice   sim.Dice
	images *images
	mounts sync.Map // folder to *mount
	latest atomic.Pointer[instance]
}

func (r *runner) take(most time.Duration) { r.Sleep(r.dice.Between(0, most)) }

func (r *runner) Start(spec host.Spec) (stack.Instance, error) {
	i := &instance{runner: r, spec: spec, parts: map[app.Part]*part{}, guests: map[*guest]bool{}}
	i.ctx, i.kill = context.WithCancel(r.Ctx)
	r.latest.Store(i)
	return i, nil
}

func (r *runner) Has(_ app.ID, sealed host.Sealed) bool {
	for peer.ID(r.images.stuck.Load()) == r.ID && wait.For(r.Ctx, 10*time.Millisecond) {
	}
	r.images.mu.Lock()
	defer r.images.mu.Unlock()
	return !slices.ContainsFunc(slices.Collect(maps.Values(sealed.Parts)), func(p host.SealedPart) bool { return !p.Image.IsZero() && !r.images.held[r.ID][p.Image] })
}

func (r *runner) CanOpen(id app.ID, sealed host.Sealed) bool { return r.Has(id, sealed) }

// Prune keeps everything, so that old images are always at hand to be misused.
func (r *runner) Prune(app.ID, host.Sealed) error {
	wait.For(r.Ctx, r.images.pruneTime)
	return nil
}

func (r *runner) Remove(app.ID) error {
	r.images.mu.Lock()
	defer r.images.mu.Unlock()
	clear(r.images.held[r.ID])
	return nil
}

func (*runner) Compact(context.Context, app.ID, host.Sealed) error        { return nil }
func (*runner) Ensure(context.Context, string, []peer.ID) (string, error) { return "bundle", nil }
func (*runner) SizeOfAll([]string) int64                                  { return 0 }

// ListOn and DropOn keep everything, as Prune does.
func (*runner) ListOn(context.Context, app.ID, peer.ID) (standby.Held, error) {
	return standby.Held{}, nil
}
func (*runner) DropOn(context.Context, standby.Held, peer.ID) error { return nil }

func (*runner) FetchBlock(context.Context, app.ID, app.Part, image.Ref, image.BlockID, []peer.ID) ([]byte, error) {
	return nil, errors.ErrUnsupported
}

// PushDraft is a copy of nothing that could run.
func (r *runner) PushDraft(ctx context.Context, id app.ID, _ host.Drafted, to peer.ID) error {
	return r.Push(ctx, id, host.Sealed{}, to)
}

func (r *runner) Push(ctx context.Context, _ app.ID, sealed host.Sealed, to peer.ID) error {
	r.take(200 * time.Millisecond)
	if to == r.images.slow && !wait.For(ctx, time.Minute) {
		return ctx.Err()
	}
	if r.images.refuses(to) {
		return errors.New("no use for the images there")
	}
	r.images.mu.Lock()
	defer r.images.mu.Unlock()
	if to == r.images.full {
		return errors.New("the disk is full")
	}
	for _, p := range sealed.Parts {
		r.images.held[to][p.Image] = r.images.held[to][p.Image] || r.images.held[r.ID][p.Image] && r.Ctx.Err() == nil
	}
	return nil
}

// mount has no cache: its part waits for each write.
type mount struct {
	dir   string
	store *volume.Store
	log   volume.Log
}

func (r *runner) Mount(store *volume.Store, log volume.Log, opts volume.MountOptions) (stack.Mount, error) {
	m := &mount{opts.Dir, store, log}
	r.mounts.Store(m.dir, m)
	return m, nil
}

func (m *mount) Dir() string                       { return m.dir }
func (*mount) DeviceName() string                  { return "" }
func (*mount) MoveAll(string, string) error        { return nil }
func (*mount) SetTimes(string, volume.Times) error { return nil }

func (*mount) SetQuota(int64)              {}
func (*mount) NoteSync()                   {}
func (*mount) Flush(context.Context) error { return nil }
func (*mount) LookUpAhead([]string)        {}
func (*mount) ReadBuffered()               {}
func (*mount) RemoveDeadSockets() error    { return nil }
func (*mount) Cut(between func())          { between() }
func (*mount) Abort()                      {}

type instance struct {
	stack.Instance // backups are not simulated
	runner         *runner
	spec           host.Spec
	ctx            context.Context
	kill           context.CancelFunc

	mu          sync.Mutex
	parts       map[app.Part]*part
	frozen      bool
	starts      int // under way
	guests      map[*guest]bool
	refusal     error // of new guests
	oldVersions []chan struct{}
}

// part is the connection that Dial returns, too.
type part struct {
	net.Conn
	instance *instance
	turn     chan struct{} // holds a token while the part starts or serves
	mount    *mount

	origin host.Origin // guarded by instance.mu, as are the rest
	ready  time.Time
	memory
}

func (i *instance) part(name app.Part) *part {
	i.mu.Lock()
	defer i.mu.Unlock()
	if i.parts[name] == nil {
		i.parts[name] = &part{instance: i, turn: make(chan struct{}, 1)}
	}
	return i.parts[name]
}

// serve runs one piece of work in the part.
func (p *part) serve(work func() error) error {
	p.turn <- struct{}{}
	defer func() { <-p.turn }()
	i := p.instance
	if i.runner.take(5 * time.Millisecond); i.ctx.Err() != nil {
		return errors.New("the part was killed")
	}
	i.mu.Lock()
	frozen := i.frozen
	i.mu.Unlock()
	if frozen {
		return errors.New("the part is frozen")
	}
	return work()
}

func (i *instance) Ensure(ctx context.Context, name app.Part) error {
	if err := i.once(ctx, i.isThawed, func() { i.starts++ }); err != nil {
		return err
	}
	defer i.locked(func() { i.starts-- })
	p := i.part(name)
	return p.serve(func() error {
		if i.Parts()[name].Origin != "" {
			return nil
		}
		i.runner.take(30 * time.Millisecond)
		if err := i.spec.Spend(i.ctx, name); err != nil {
			return err
		}
		if name == app.Web {
			if err := i.spec.RecordStart(i.spec.Release.Version); err != nil {
				return err
			}
		}
		return p.start(name)
	})
}

func (p *part) start(name app.Part) (err error) {
	i, r := p.instance, p.instance.runner
	if name == app.DB {
		dir, err := i.spec.Volume(i.ctx, name, i.spec.ID.UID())
		if err != nil {
			return err
		}
		mounted, _ := r.mounts.Load(dir)
		p.mount = mounted.(*mount)
	}
	ref, origin := i.spec.Sealed.Parts[name].Image, host.Origin("cold")
	var loaded memory
	r.images.mu.Lock()
	if r.images.held[r.ID][ref] {
		if r.images.ran[ref] {
			r.world.Failf("image %s runs a second time", ref.Name)
		}
		loaded, origin, r.images.ran[ref] = r.images.saved[ref], host.FromImage, true
	}
	r.images.mu.Unlock()
	if name == app.DB && origin != host.FromImage {
		if loaded.rows, err = readRows(r.world, p.mount.store); err != nil {
			return err
		}
	}
	r.world.Notef("node %d starts %s: %s %s", r.ID, name, origin, ref.Name)
	if r.images.onStart != nil {
		r.images.onStart(r.ID, name, origin)
	}
	i.mu.Lock()
	defer i.mu.Unlock()
	p.memory, p.origin, p.ready = loaded, origin, time.Now()
	return nil
}

func (i *instance) Dial(_ context.Context, name app.Part) (net.Conn, error) { return i.part(name), nil }
func (*instance) AttendNoise() func()                                       { return func() {} }
func (*instance) EndSurvey()                                                {}
func (*instance) EnterRoute(context.Context, string) (func(), error)        { return nil, nil }
func (*instance) Attend(string) func()                                      { return func() {} }
func (*instance) Busy(context.Context) string                               { return "" }
func (i *instance) Kill()                                                   { i.kill() }

func (i *instance) LateWake() time.Time                           { return time.Time{} }
func (i *instance) WakeForQueues(app.Part)                        {}
func (i *instance) NextWake(context.Context, time.Time) time.Time { return i.runner.images.wakeAt }
func (*instance) Workers() []app.WorkerStatus                     { return nil }
func (*instance) Logf(string, ...any)                             {}

func (i *instance) Blockages() []sandbox.Blockage {
	if i.runner.images.blocked.Load() {
		return make([]sandbox.Blockage, 1)
	} else if i.runner.images.dbBlocked.Load() {
		return []sandbox.Blockage{{Store: "db"}}
	}
	return nil
}

func (*instance) LeaveNoWebImage(context.Context) error { return nil }

func (*instance) FitCache(context.Context) error { return nil }

func (i *instance) SetReleaseAndCache(_ context.Context, release app.Release, dir string, _ io.Writer, record func() error) error {
	err := record()
	if err == nil {
		i.SetRelease(release, dir)
	}
	return err
}

func (i *instance) Part(name app.Part) host.PartStatus { return i.Parts()[name] }

func (i *instance) Parts() map[app.Part]host.PartStatus {
	i.mu.Lock()
	defer i.mu.Unlock()
	statuses := map[app.Part]host.PartStatus{}
	for name, sealed := range i.spec.Sealed.Parts {
		statuses[name] = host.PartStatus{State: app.Asleep, Note: sealed.Note}
	}
	for name, p := range i.parts {
		if p.origin != "" {
			status := host.PartStatus{State: app.Awake, Origin: p.origin, Ready: p.ready}
			if i.runner.images.paging.Load() {
				status.FaultTime = time.Since(p.ready)
			}
			statuses[name] = status
		}
	}
	return statuses
}

// Draft finds nothing, or with images.drafts anything up to a large heap.
func (i *instance) Draft(ctx context.Context, send func(host.Drafted)) (int64, error) {
	if !i.runner.images.drafts {
		return 0, nil
	} else if i.runner.take(100 * time.Millisecond); ctx.Err() != nil {
		return 0, ctx.Err()
	}
	send(host.Drafted{Part: app.Web})
	return 1 << i.runner.dice.IntN(31), nil
}

func (*instance) DropDrafts() {}

// Save keeps the images of parts that never ran. A renewal keeps only the cache's value.
func (i *instance) Save(ctx context.Context) (host.Sealed, error) {
	r := i.runner
	if r.take(100 * time.Millisecond); !wait.For(ctx, r.images.saveTime) || i.ctx.Err() != nil || r.images.badSaves.Add(-1) >= 0 ||
		r.images.failsToSave != nil && r.images.failsToSave(i.spec.ID) {
		return host.Sealed{}, errors.New("the save was cut short")
	}
	sealed := host.Sealed{Parts: map[app.Part]host.SealedPart{}}
	maps.Copy(sealed.Parts, i.spec.Sealed.Parts)
	stopping := i.spec.Renewing()
	i.mu.Lock()
	defer i.mu.Unlock()
	r.images.mu.Lock()
	defer r.images.mu.Unlock()
	for _, name := range app.Parts {
		if p := i.parts[name]; p != nil && p.origin != "" {
			ref := image.Ref{Name: fmt.Sprint(name, len(r.images.saved))}
			r.images.saved[ref], r.images.held[r.ID][ref] = memory{slices.Clip(p.rows), p.value}, true
			sealed.Parts[name] = host.SealedPart{Image: ref, Version: i.spec.Release.Version}
			if renewing := stopping && !i.spec.Spares(name); renewing && name == app.Cache {
				sealed.Parts[name] = host.SealedPart{Image: ref, DataOnly: true, Note: host.RenewalNote}
			} else if renewing {
				sealed.Parts[name] = host.SealedPart{Note: host.RenewalNote, Version: i.spec.Release.Version}
			}
		}
	}
	return sealed, nil
}
