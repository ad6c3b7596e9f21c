package host

import (
	"context"
	"io"
	"net"

	"tidewell/internal/app"
	"tidewell/internal/host/backup"
	"tidewell/internal/host/guest"
	"tidewell/internal/host/sandbox"
	"tidewell/internal/host/service"
	"tidewell/internal/wait"
)

// This is what package backup asks of an instance, apart from the parts' own methods.

func (in *Instance) newBackupKeeper() *backup.Keeper {
	node, spec := &in.host.opts, &in.spec
	return backup.New(backup.Stack{Runner: toolRunner{in}, App: &in.web, Database: &in.db, Cache: &in.cache}, backup.Options{
		Lifetime: in.ctx, Programs: node.Programs, Dir: node.Dir, UID: in.uid,
		VolumeSizes: node.VolumeSizes, TrialMemoryBytes: node.TrialMemoryBytes,
		HasStaging: spec.HasStaging, Unlimit: spec.Unlimit, Sync: spec.Sync,
	})
}

// toolRunner is a backup.Runner.
type toolRunner struct{ in *Instance }

func toolProgram(p backup.Program) program {
	return program{Service: p.Service, source: p.Source, volume: p.Volume}
}

func (r toolRunner) Admit(ctx context.Context, excused func(error) bool) (*guest.Guest, error) {
	return r.in.admitGuestDespite(ctx, excused)
}

func (r toolRunner) Run(ctx context.Context, p backup.Program, stdin io.Reader, stdout, stderr io.Writer) (int, error) {
	return r.in.runGuest(ctx, toolProgram(p), stdin, stdout, stderr)
}

func (r toolRunner) NewServer(p backup.Program) (backup.Server, error) {
	proc, err := r.in.newProcess(toolProgram(p), nil)
	if err != nil {
		return nil, err
	}
	return spareServer{proc}, nil
}

func (r toolRunner) Release() app.Release            { return r.in.currentRelease() }
func (r toolRunner) Logf(format string, args ...any) { r.in.log.Printf(format, args...) }

// spareServer is a backup.Server.
type spareServer struct{ proc *process }

func (s spareServer) Service() service.Service       { return s.proc.Service }
func (s spareServer) Cell() *sandbox.Cell            { return s.proc.cell }
func (s spareServer) Boot(ctx context.Context) error { return s.proc.bootOnFreePort(ctx) }
func (s spareServer) Close()                         { s.proc.close() }

func (s spareServer) Furnish(ctx context.Context) error {
	s.proc.trustExtensions()
	return s.proc.offerPrepared(ctx)
}

func (s spareServer) Dial(ctx context.Context) (net.Conn, error) {
	return s.proc.net.box.Dial(ctx, s.proc.Port)
}

func (s spareServer) Stop(ctx context.Context) (failure string, _ error) {
	s.proc.stop("it is filled")
	if err := wait.On(ctx, s.proc.cell.Init.Done()); err != nil || s.proc.cell.Init.ExitCode() == 0 {
		return "", err
	}
	return s.proc.fate(), nil
}
