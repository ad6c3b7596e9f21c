package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/host/furnish"
)

// commandPatience is how long a change of a persisted folder's files waits for the commands that see the folder.
const commandPatience = 30 * time.Second

var errFoldersInUse = errors.New("the release changes the files of a persisted folder, which a running command or backup uses: try again when that has ended")

// persistedFolders decides which program may change the files of the app's persisted folders, and when.
type persistedFolders struct {
	in    *Instance
	turn  chan struct{} // see lock
	trial *folderTrial  // guarded by Instance.mu
}

// folderTrial gives the volume to a candidate whose files are in a persisted folder, so that its failure undoes nobody else's write.
type folderTrial struct {
	release   app.Release
	liveFiles string
	checked   bool // the release's files
	decided   chan struct{}
}

func (f *persistedFolders) isOnTrial(release app.Release) bool {
	f.in.mu.Lock()
	defer f.in.mu.Unlock()
	t := f.trial
	return t != nil && t.release.Stamp() == release.Stamp()
}

// lock keeps new programs from the app's volume until unlock is called. All but the candidate's wait for a trial.
func (f *persistedFolders) lock(ctx context.Context, isCandidate bool) (unlock func(), _ error) {
	unlock = func() { <-f.turn }
	for {
		select {
		case f.turn <- struct{}{}:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
		f.in.mu.Lock()
		trial := f.trial
		f.in.mu.Unlock()
		if trial == nil || isCandidate {
			return unlock, nil
		}
		unlock()
		if err := f.in.wait(ctx, trial.decided); err != nil {
			return nil, err
		}
	}
}

// users returns a channel for each program that has the app's volume, which is closed when it has ended.
func (f *persistedFolders) users() (versions, commands []chan struct{}) {
	f.in.mu.Lock()
	defer f.in.mu.Unlock()
	for p := range f.in.processes {
		if p.leftFolders != nil && p.source == string(app.Web) {
			versions = append(versions, p.leftFolders)
		} else if p.leftFolders != nil {
			commands = append(commands, p.leftFolders)
		}
	}
	return versions, commands
}

func (f *persistedFolders) hasNoUsers() bool {
	versions, commands := f.users()
	return len(versions)+len(commands) == 0
}

// veilPersisted keeps an image's other volumes out of its listings of /data, which it may serve or sweep. A backup runs without the image.
func (p *process) veilPersisted() (recall func()) {
	if p.imageRoot == "" || p.in.spec.Veil == nil {
		return func() {}
	}
	return p.in.spec.Veil(func(tid int) string {
		if !p.cell.HasThread(tid) {
			return ""
		}
		return path.Base(app.PersistedDir)
	})
}

func (p *process) useFolders() {
	p.in.mu.Lock()
	defer p.in.mu.Unlock()
	p.leftFolders = make(chan struct{})
}

func (f *persistedFolders) awaitCommands(ctx context.Context, out io.Writer) error {
	ctx, cancel := context.WithTimeoutCause(ctx, commandPatience, errFoldersInUse)
	defer cancel()
	_, commands := f.users()
	if len(commands) > 0 {
		fmt.Fprintf(out, "Waiting up to %v for running commands, since the release changes the files of a persisted folder.\n", commandPatience)
	}
	for _, ended := range commands {
		if err := f.in.wait(ctx, ended); err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
	}
	return nil
}

// furnishFolders readies the writable folders for a new program.
func (p *process) furnishFolders(ctx context.Context) error {
	in, job := p.in, p.folders
	unlock, err := in.web.folders.lock(ctx, p.isCandidate)
	if err != nil {
		return err
	}
	defer unlock()
	defer p.useFolders()
	if len(job.Persist)+len(job.Scratch) == 0 && job.WorkDir == "" {
		return nil
	}
	root, err := p.cell.OpenRoot()
	if err != nil {
		return err
	}
	defer root.Close()
	job.UID, job.Standing, job.Alone = in.uid, p.standing(), in.web.folders.hasNoUsers()
	job.Unchecked = !in.web.folders.isTrialChecked()
	in.web.folders.tellOfLive(&job)
	run := func() error { return job.Run(ctx, root, p.output.File) }
	if err = in.web.folders.furnishChecked(ctx, &job, p.version, run); errors.Is(err, furnish.ErrNotAlone) { // as after a deploy with --no-start
		if err := errors.Join(in.web.awaitOldVersions(ctx, 0), in.web.folders.awaitCommands(ctx, p.output.File)); err != nil {
			return err
		}
		job.Alone = in.web.folders.hasNoUsers()
		err = in.web.folders.furnishChecked(ctx, &job, p.version, run)
	}
	if err != nil {
		return err
	}
	return p.showPersisted()
}

// furnishChecked has the release's files mended only if the job comes to copy some, since that reads them all.
func (f *persistedFolders) furnishChecked(ctx context.Context, job *furnish.Job, version int, run func() error) error {
	if err := run(); !errors.Is(err, furnish.ErrUnchecked) {
		return err
	} else if mend := f.in.host.opts.MendFiles; mend != nil {
		if err := mend(ctx, f.in.spec.ID, app.Release{Version: version, Bundle: job.Bundle}); err != nil {
			return err
		}
	}
	job.Unchecked = false
	return run()
}

// isTrialChecked spares a second check, for which requests would wait.
func (f *persistedFolders) isTrialChecked() bool {
	f.in.mu.Lock()
	defer f.in.mu.Unlock()
	return f.trial != nil && f.trial.checked
}

func (f *persistedFolders) tellOfLive(job *furnish.Job) {
	f.in.mu.Lock()
	defer f.in.mu.Unlock()
	if t := f.trial; t != nil && t.release.Version == 1 {
		return
	} else if t != nil {
		job.LiveFiles = t.liveFiles
	}
	job.Live = f.in.release.Bundle
}

func (p *process) standing() furnish.Standing {
	p.in.mu.Lock()
	defer p.in.mu.Unlock()
	switch {
	case p.isCandidate && p.in.web.folders.trial != nil:
		return furnish.OnTrial
	case !p.isCandidate && p.version == p.in.release.Version:
		return furnish.Current
	}
	return furnish.Other
}
