package host

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/stub"
	"tidewell/internal/host/guest"
	"tidewell/internal/host/sandbox"
	"tidewell/internal/host/service"
)

// Run runs a one-off command and returns its exit status. Ending ctx kills it.
// Its output goes to the caller or to the log, not to both.
func (in *Instance) Run(ctx context.Context, spec RunSpec) (_ int, err error) {
	g, err := in.admitGuest(ctx)
	if err != nil {
		return 0, err
	}
	if spec.LogAs != "" {
		lines := in.log.Writer(spec.LogAs)
		defer lines.Close()
		spec.Stdout, spec.Stderr = lines, lines
	}
	stdout, finishStdout := guest.Detach(g.Context(), spec.Stdout)
	defer finishStdout(&err)
	stderr := stdout
	if !sameWriter(spec.Stdout, spec.Stderr) {
		var finishStderr func(*error)
		stderr, finishStderr = guest.Detach(g.Context(), spec.Stderr)
		defer finishStderr(&err)
	}
	defer g.Leave()
	in.web.CheckFiles(g.Context(), spec.Release)
	if spec.Starting != nil {
		spec.Starting()
	}
	defer in.web.endBackOff()
	program := appProgram(in.host.opts.Programs.Command(service.WithNodeShim(in.web.withHome(spec.Release), spec.Argv), spec.Argv), "run", spec.Release, spec.BundleDir)
	program.yieldsFiles = in.web.isBehind(spec.Release) && !spec.Release.Overlap
	program.isCandidate, program.keptIn = in.web.folders.isOnTrial(spec.Release), spec.KeptIn
	program.sharesTmp = !program.isCandidate && spec.Release.Version <= in.currentRelease().Version
	if program.terminal = spec.Terminal; spec.Terminal != nil && spec.Terminal.Kind != "" && spec.Release.Env["TERM"] == "" {
		program.Env = append(slices.DeleteFunc(program.Env, func(variable string) bool { return strings.HasPrefix(variable, "TERM=") }), "TERM="+spec.Terminal.Kind)
	}
	return in.runGuest(g.Context(), program, spec.Stdin, stdout, stderr)
}

// runGuest runs a program to its end, within limits that it shares with those of its source. The caller has been admitted as a guest.
func (in *Instance) runGuest(ctx context.Context, program program, stdin io.Reader, stdout, stderr io.Writer) (int, error) {
	proc, cmd, err := in.prepareGuest(ctx, program)
	if err != nil {
		return 0, err
	}
	defer proc.close()
	if program.yieldsFiles && in.spec.GuardFiles != nil {
		defer in.spec.GuardFiles(proc.fenceUnlessFirst())()
	}
	cmd.Sync, cmd.PID = in.syncer(program), proc.choosePID()
	run := runToEnd
	if program.terminal != nil {
		run = program.terminal.run
	}
	status, err := run(ctx, proc.cell, cmd, stdin, stdout, stderr)
	// After either, the status is the kill's, or the output is cut short.
	if in.ctx.Err() != nil {
		return 0, ErrKilled
	} else if ctx.Err() != nil {
		return 0, context.Cause(ctx)
	}
	return status, err
}

// prepareGuest returns a sandbox that has all of the program's folders, and what starts it there.
func (in *Instance) prepareGuest(ctx context.Context, program program) (proc *process, cmd stub.Command, err error) {
	if program.pool = program.source; program.sharesTmp {
		var done func()
		if program.lenders, done, err = in.web.awaitLenders(ctx, program); err != nil {
			return nil, cmd, err
		}
		defer done()
	}
	if proc, err = in.newProcess(program, nil); errors.Is(err, unix.EAGAIN) {
		return nil, cmd, fmt.Errorf("the commands that already run have all the processes that the app may have: %w", err)
	} else if err != nil {
		return nil, cmd, err
	}
	if err = proc.seedTmp(); err == nil {
		cmd, err = command(proc.cell, proc.Service, in.uid, nil)
	}
	if err == nil {
		err = proc.attachVolumeForStart(ctx)
	}
	if err != nil {
		proc.close()
		return nil, cmd, err
	}
	if program.sharesTmp {
		proc.lendTmp(program.lenders.web)
	}
	return proc, cmd, nil
}

// runOnFolder runs a command that may change one of the node's folders, which it sees at path. Shown is as in BuildSpec.
// watch, unless nil, runs beside the command, and must return once its context has ended.
func runOnFolder(ctx context.Context, box *sandbox.Box, s service.Service, uid int, dir, path string, shown map[string]string, output io.Writer, watch func(context.Context, *sandbox.Cell)) (int, error) {
	if err := box.Refresh(); err != nil {
		return 0, err
	}
	cell, err := box.Claim(sandbox.Tenant{UID: uid, User: s.User, Limits: s.Limits, ShowLimits: true})
	if err != nil {
		return 0, err
	}
	defer cell.Close()
	if err := cell.Attach(dir, path, true); err != nil {
		return 0, err
	}
	for name, source := range shown {
		if err := cell.Attach(source, filepath.Join(path, name), false); err != nil {
			return 0, err
		}
	}
	cmd, err := command(cell, s, uid, nil)
	if err != nil {
		return 0, err
	}
	if watch != nil {
		running, end := context.WithCancel(ctx)
		var watching sync.WaitGroup
		defer watching.Wait()
		defer end()
		watching.Go(func() { watch(running, cell) })
	}
	return runToEnd(ctx, cell, cmd, nil, output, output)
}

// runToEnd returns once the command has ended and its output is written. If stdout and
// stderr are the same writer, they share a pipe and keep their order.
func runToEnd(ctx context.Context, cell *sandbox.Cell, cmd stub.Command, stdin io.Reader, stdout, stderr io.Writer) (int, error) {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	out, err := newOutputPipe(cmd.UID, nil, stdout)
	if err != nil {
		return 0, err
	}
	defer out.close()
	cmd.Stdout, cmd.Stderr = out.File, out.File
	if !sameWriter(stdout, stderr) {
		errs, err := newOutputPipe(cmd.UID, nil, stderr)
		if err != nil {
			return 0, err
		}
		defer errs.close()
		cmd.Stderr = errs.File
	}
	if stdin != nil {
		r, w, err := tenantPipe(cmd.UID)
		if err != nil {
			return 0, err
		}
		defer r.Close()
		cmd.Stdin = r
		go func() { // not waited for: a terminal may never send another byte
			defer w.Close()
			if _, err := io.Copy(w, stdin); err != nil {
				// Input that was cut short must not pass for complete.
				fail(fmt.Errorf("read the command's input: %w", err))
				<-cell.Init.Done()
			}
		}()
	}
	return spawnAndWait(ctx, cell, cmd)
}

func spawnAndWait(ctx context.Context, cell *sandbox.Cell, cmd stub.Command) (int, error) {
	defer context.AfterFunc(ctx, cell.Init.Kill)()
	err := cell.Init.Spawn(cmd)
	if err != nil {
		cell.Init.Kill()
	}
	<-cell.Init.Done()
	switch {
	case ctx.Err() != nil:
		return 0, context.Cause(ctx)
	case err == nil && cell.Init.ExitCode() != 0 && cell.OutOfMemory():
		return 0, errors.New("the command passed the app's memory limit, which its commands share, and was killed")
	}
	return cell.Init.ExitCode(), err
}

func sameWriter(a, b io.Writer) bool {
	return a == nil && b == nil || a != nil && reflect.TypeOf(a).Comparable() && a == b
}
