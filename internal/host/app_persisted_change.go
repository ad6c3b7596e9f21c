package host

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"tidewell/internal/app"
	"tidewell/internal/host/deploy"
	"tidewell/internal/host/furnish"
)

// folderChange is a deploy.Folders.
type folderChange struct {
	folders   *persistedFolders
	release   app.Release
	bundleDir string
	trial     *folderTrial // nil unless it changes the files of a persisted folder
	checked   bool         // the release's files, to the end
}

func (a *appPart) Folders(release app.Release, bundleDir string) deploy.Folders {
	return &folderChange{folders: &a.folders, release: release, bundleDir: bundleDir}
}

// Prepare puts aside what the app's own folders cannot take. If another folder's files must change, the candidate gets the volume alone.
func (c *folderChange) Prepare(ctx context.Context, out io.Writer, stopApp func(reason string) error) error {
	in := c.folders.in
	if out == nil {
		out = io.Discard
	}
	if len(c.release.Persist) == 0 {
		return nil
	} else if err := c.followOnVolume(ctx, furnish.OnTrial, out); !errors.Is(err, furnish.ErrNotAlone) {
		return err
	} else if err := c.folders.awaitCommands(ctx, out); err != nil { // while the current version still serves
		return err
	} else if err := stopApp("The release changes the files of a persisted folder, so the current version"); err != nil {
		return err
	}
	liveFiles := c.liveFiles(ctx)
	in.mu.Lock()
	defer in.mu.Unlock()
	c.trial = &folderTrial{release: c.release, liveFiles: liveFiles, checked: c.checked, decided: make(chan struct{})}
	c.folders.trial = c.trial
	return nil
}

// Decide ends the trial, if there is one. What fails here is left to the next start.
func (c *folderChange) Decide(outcome furnish.Standing) {
	in := c.folders.in
	if c.trial == nil {
		return
	}
	var notices strings.Builder
	if err := c.followOnVolume(in.ctx, outcome, &notices); err != nil && in.ctx.Err() == nil {
		in.log.Printf("%v", err)
	}
	for notice := range strings.Lines(notices.String()) {
		in.log.Printf("%s", strings.TrimSpace(notice))
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	c.folders.trial = nil
	close(c.trial.decided)
}

func (c *folderChange) followOnVolume(ctx context.Context, standing furnish.Standing, out io.Writer) error {
	in, job := c.folders.in, foldersOf(c.release, c.bundleDir, "")
	unlock, err := c.folders.lock(ctx, true)
	if err != nil {
		return err
	}
	defer unlock()
	dir, err := in.spec.Volume(ctx, app.Web, in.uid)
	if err != nil {
		return fmt.Errorf("mount volume: %w", err)
	}
	job.UID, job.Standing, job.Alone = in.uid, standing, c.trial != nil && c.folders.hasNoUsers()
	if c.folders.tellOfLive(&job); standing == furnish.OnTrial {
		job.LiveFiles = c.liveFiles(ctx)
	}
	job.Unchecked = !c.checked
	defer func() { c.checked = !job.Unchecked }()
	return c.folders.furnishChecked(ctx, &job, c.release.Version, func() error { return job.RunOnVolume(ctx, dir, out) })
}

// liveFiles returns the current release's folder, if it is at hand and laid out as the candidate's.
// Without it, a folder of format 5 that is in doubt counts as the app's.
func (c *folderChange) liveFiles(ctx context.Context) string {
	in := c.folders.in
	isAlike := in.currentRelease().OwnRoot == c.release.OwnRoot
	if dir, err := in.web.FindBundle(ctx); err == nil && isAlike {
		return dir
	}
	return ""
}
