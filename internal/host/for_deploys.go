package host

import (
	"context"
	"io"

	"tidewell/internal/app"
	"tidewell/internal/host/deploy"
	"tidewell/internal/host/service"
)

// This is what package deploy asks of an instance, apart from the parts' own methods.

func (in *Instance) newDeployer() *deploy.Deployer {
	return deploy.New(deploy.Stack{
		App: &in.web, Cache: &in.cache, Admit: in.admitGuest, AdmitAsIs: in.addGuest, Lifetime: in.ctx, Servers: in.spec.Servers,
	})
}

func (a *appPart) Current() (app.Release, deploy.Version) {
	a.in.mu.Lock()
	defer a.in.mu.Unlock()
	if !a.isUp() {
		return a.in.release, nil
	}
	return a.in.release, version{a.process}
}

func (a *appPart) NewVersion(p deploy.Program, out io.Writer) (deploy.Version, error) {
	program := appProgram(p.Service, string(app.Web), p.Release, p.BundleDir)
	program.isCandidate = true
	proc, err := a.in.newProcess(program, out)
	if err != nil {
		return nil, err
	}
	return version{proc}, nil
}

// version is a deploy.Version.
type version struct{ proc *process }

func (v version) Boot(ctx context.Context) error { return v.proc.bootOnFreePort(ctx) }
func (v version) IsFenced() bool                 { return v.proc.overlap.isLost() }
func (v version) StartWorkers()                  { v.proc.startWorkers() }
func (v version) StopEcho()                      { v.proc.output.stopEcho() }
func (v version) Close()                         { v.proc.close() }

func (v version) BootBeside(ctx context.Context, release app.Release, boot func() error) error {
	return v.proc.in.web.bootBeside(ctx, v.proc, release, boot)
}

func (v version) Probe(ctx context.Context, probe service.HTTPProbe) (connected bool, _ error) {
	return v.proc.probeHTTP(ctx, probe)
}
