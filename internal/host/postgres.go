package host

import (
	"context"
	"net"

	"tidewell/internal/app"
	"tidewell/internal/engine/capture"
	"tidewell/internal/engine/fdstate"
	"tidewell/internal/host/service"
	"tidewell/internal/wait"
)

// postgresPart is the stack's database.
type postgresPart struct{ server }

func (d *postgresPart) init(in *Instance) *part { return d.server.init(in, app.DB, d) }

// isUsed needs mu.
func (d *postgresPart) isUsed() bool { return d.hasRun() || !d.in.spec.NewDatabase }

func (d *postgresPart) program(int) program {
	postgres := d.in.host.opts.Programs.Postgres(d.in.release.Limits.DiskBytes, d.in.IsLoadingBackup())
	return program{Service: postgres, source: string(app.DB), volume: app.DB}
}

func (d *postgresPart) afterClaim(proc *process) { proc.pinModules() }

// beforeMount runs while a wake waits for its claim.
func (d *postgresPart) beforeMount(proc *process) { proc.trustExtensions() }

func (d *postgresPart) tuneRestore(r *rebuild, opts *capture.RestoreOptions) {
	opts.Keeping.Modules = postgresModules{d.in.host.kept, func() *process { return r.proc }}
	opts.LoadShared = false // it makes none of the calls that are refused on its buffers
	opts.HideSleep = true   // its expiries are on the wall clock, and its timers would end the app's idle sessions
}

// afterRebuild has the app's tables read ahead while their buffers are still empty. The working sets have had the disk first.
func (d *postgresPart) afterRebuild(r *rebuild) {
	if read := d.in.spec.ReadBuffered; read != nil && r.proc.imageLabel == unvisitedLabel {
		d.in.spawn(func() {
			if r.attached() == nil {
				read()
			}
		})
	}
}

func (d *postgresPart) boot(ctx context.Context, s *start) (*process, error) {
	d.in.mu.Lock()
	program := d.program(0)
	d.in.mu.Unlock()
	program.Service = program.WithNewMajor(d.in.host.majorForNew(ctx, d.in.spec.ID))
	s.forgetImage()
	proc, err := d.in.newProcess(program, nil)
	if err != nil {
		return nil, err
	}
	d.afterClaim(proc)
	defer proc.net.box.LiftCPULimit()() // the time allowed for a recovery does not grow with a low quota
	if err := s.bootBehindHold(proc, func() error { return proc.bootInTurn(ctx) }); err != nil {
		proc.close()
		return nil, err
	}
	return proc, nil
}

func (d *postgresPart) beforeServing(ctx context.Context, proc *process) (done func(), _ error) {
	if d.in.spec.NewDatabase {
		if err := proc.offerPrepared(ctx); err != nil {
			return nil, err
		}
	}
	return d.unlimit(), nil // a recovery may need room for tables that it then drops again
}

func (d *postgresPart) spawnChores(proc *process) {
	if d.in.spec.CheckpointDue != nil {
		d.spawnChore(d.boundRecovery, proc)
	}
}

// observe counts sessions that have ended too, as the first process inherits their counts.
func (d *postgresPart) observe(proc *process, a *activity) {
	for member := range proc.cell.Members() {
		if title := member.Title(); !service.IsHousekeeper(title) {
			a.inTransaction = a.inTransaction || service.ParseSession(title) == service.InTransaction
			a.cpu[app.DB] += member.CPU()
			a.dbWrittenBytes += member.WrittenBytes()
		}
	}
}

// beforeFreeze rehearses a session if no request has come since the boot. Or else the first would read the catalog from the volume, page by page.
func (d *postgresPart) beforeFreeze(ctx context.Context) {
	if proc := d.current(); proc != nil && proc.frozen == nil && proc.study != nil && proc.study.takeIdling() {
		ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
		defer cancel()
		_ = proc.surveyInLull(ctx) // it only saves time
	}
}

// flushAndFreeze comes once the other parts are frozen, so that no commit can follow the flush.
func (d *postgresPart) flushAndFreeze(ctx context.Context, proc *process) error {
	if d.in.web.looksAgainAt(app.DB) {
		d.in.web.lookAgain(ctx, app.DB, proc)
	}
	if d.mayHaveUnflushed(proc) {
		flushCommits(ctx, sleepPatience, func(ctx context.Context) (net.Conn, error) { return proc.net.box.Probe(ctx, proc.Port) })
	}
	return proc.freeze(ctx)
}

func (d *postgresPart) tuneSave(proc *process, opts *capture.SaveOptions) {
	opts.External = fdstate.DropDeleted(opts.External)
	if !proc.runsStatement() {
		opts.Label = noStatementLabel
		if proc.study != nil && !proc.study.visited.Load() {
			opts.Label = unvisitedLabel
		}
	}
	opts.Keeping.Modules = postgresModules{d.in.host.kept, func() *process { return proc }}
}

// Restart stops the database cleanly, and boots it.
func (d *postgresPart) Restart(ctx context.Context, note string) error {
	proc, err := d.ensure(ctx)
	if d.IsAtFault(err) { // that boot may have begun before the change
		return d.Ensure(ctx)
	} else if err != nil {
		return err
	}
	d.in.lockAheadOfSurveys() // stops must not overlap
	proc.stop(note)
	d.in.sleepMu.Unlock()
	if err := wait.On(ctx, proc.gone); err != nil {
		return err
	}
	return d.Ensure(ctx)
}

// ShutOut is that of backup.Database.
func (d *postgresPart) ShutOut(ctx context.Context) (letIn func(), _ error) {
	proc := d.current()
	if proc == nil {
		return func() {}, nil
	}
	return proc.shutOut(ctx)
}

// ListenBeside is that of backup.Database.
func (d *postgresPart) ListenBeside(ctx context.Context) (clients *net.TCPListener, dial func() (net.Conn, error), _ error) {
	network, err := d.in.network()
	if err != nil {
		return nil, nil, err
	}
	err = network.box.Do(func() (err error) {
		clients, err = net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		return err
	})
	return clients, func() (net.Conn, error) { return network.box.Dial(ctx, service.PostgresPort) }, err
}
