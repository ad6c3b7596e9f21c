package deploy

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"tidewell/internal/app"
	"tidewell/internal/host/furnish"
	"tidewell/internal/host/guest"
	"tidewell/internal/host/service"
)

// Candidate is a new version of the app that runs but gets no requests yet.
type Candidate struct {
	stack     *Stack
	guest     *guest.Guest
	release   app.Release
	bundleDir string
	place     Place
	folders   Folders
	version   Version // nil until it is started
	isFirst   bool    // no earlier version has jobs or files to lose
	note      string  // why it has booted
	decided   sync.Once

	hasFrontPage bool
	gradeAtStop  service.Grade // of the current version, if it has stopped first for a release with a migration
}

func (d *Deployer) newCandidate(g *guest.Guest, release app.Release, bundleDir string, place Place) *Candidate {
	return &Candidate{stack: &d.stack, guest: g, release: release, bundleDir: bundleDir, place: place, folders: d.stack.App.Folders(release, bundleDir)}
}

// Replace boots another release of the app beside the current one, copying its output to out, and returns once it serves.
// If the two would want the same port or files, the current one is stopped first, and Ensure waits for the outcome.
// migrate, unless nil, is called just before the boot.
func (d *Deployer) Replace(ctx context.Context, release app.Release, bundleDir string, out io.Writer, migrate func() error) (*Candidate, error) {
	return d.try(ctx, release, bundleDir, out, func(c *Candidate, out io.Writer) error {
		c.isFirst, c.note = release.Version == 1, "it was deployed"
		return c.boot(c.guest.Context(), out, migrate)
	})
}

// BootSuccessor is Replace for the current release itself, which has run before.
func (d *Deployer) BootSuccessor(ctx context.Context) (*Candidate, error) {
	release, _ := d.stack.App.Current()
	bundleDir, err := d.stack.App.FindBundle(ctx)
	if err != nil {
		return nil, err
	}
	return d.try(ctx, release, bundleDir, io.Discard, func(c *Candidate, out io.Writer) error {
		c.note = "it was booted again for an update of its node"
		return c.boot(c.guest.Context(), out, nil)
	})
}

func (d *Deployer) try(ctx context.Context, release app.Release, bundleDir string, out io.Writer, boot func(*Candidate, io.Writer) error) (*Candidate, error) {
	if err := d.stack.Cache.GiveUpBrokenFile(ctx, release); err != nil {
		return nil, err
	}
	g, err := d.stack.Admit(ctx)
	if err != nil {
		return nil, err
	}
	place, err := d.stack.App.Place()
	if err != nil {
		defer g.Leave()
		return nil, g.Blame(err)
	}
	out, finish := guest.Detach(g.Context(), out)
	defer finish(nil)
	c := d.newCandidate(g, release, bundleDir, place)
	if err := boot(c, out); err != nil {
		defer c.Abandon()
		return nil, g.Blame(err)
	}
	c.version.StopEcho()
	context.AfterFunc(d.stack.Lifetime, c.Abandon)
	return c, nil
}

const filesReason = "The app has files in /data, which two versions share only with --overlap, so the current one"

func (c *Candidate) boot(ctx context.Context, out io.Writer, migrate func() error) error {
	c.stack.App.CheckFiles(ctx, c.release)
	probe := c.deployProbe(ctx)
	stopFirst := func(reason string) error { return c.stopFirst(ctx, out, reason) }
	if err := c.folders.Prepare(ctx, out, stopFirst); err != nil {
		return err
	}
	if hasFiles, err := c.stack.App.HasFiles(ctx, c.release); err != nil {
		return err
	} else if hasFiles { // which a migration may rewrite too
		if err := stopFirst(filesReason); err != nil {
			return err
		}
	}
	if migrate != nil {
		if err := migrate(); err != nil {
			return err
		}
	}
	if err := c.stack.Cache.PrepareFor(ctx, c.release, stopFirst); err != nil {
		return err
	}
	server := Program{c.stack.App.Service(c.release, c.place.NextPort()), c.release, c.bundleDir}
	server.HTTPProbe = probe
	if err := c.startAndJudge(ctx, server, out); !errors.Is(err, ErrHasFiles) {
		return err
	}
	c.version.Close()
	if err := stopFirst(filesReason); err != nil {
		return err
	}
	return c.startAndJudge(ctx, server, out)
}

// start boots a server in place of any that the candidate had.
func (c *Candidate) start(ctx context.Context, server Program, out io.Writer) (err error) {
	if c.version != nil {
		c.version.Close()
	}
	if err := c.freePort(ctx, server.Port, out); err != nil {
		return err
	}
	if c.version, err = c.stack.App.NewVersion(server, out); err != nil {
		return err
	}
	if c.isFirst {
		c.version.StartWorkers()
	}
	boot := func() error {
		if out != nil && c.release.HealthPath != "" {
			fmt.Fprintf(out, "Waiting up to %v for GET %s to pass.\n", server.BootTimeout, c.release.HealthPath)
		}
		return c.version.Boot(ctx)
	}
	if c.isFirst || c.place.IsVacated() {
		err = boot()
	} else if err = c.version.BootBeside(ctx, c.release, boot); errors.Is(err, ErrHasFiles) {
		return err
	}
	if err != nil {
		c.stack.App.ReportFailedBoot(c.release)
		return fmt.Errorf("start the new version: %w", err)
	}
	return nil
}

func (c *Candidate) freePort(ctx context.Context, own int, out io.Writer) error {
	if err := c.place.AwaitOldVersions(ctx, own); err != nil { // the current one need not stop for those
		return err
	}
	if port, contested := c.place.ContestedPort(own); contested {
		return c.stopFirst(ctx, out, fmt.Sprintf("The current version holds port %d, so it", port))
	}
	return nil
}

// stopFirst is Place.Vacate, once, with a notice.
func (c *Candidate) stopFirst(ctx context.Context, out io.Writer, reason string) error {
	if c.place.IsVacated() {
		return nil
	}
	if out != nil && c.release.Version > 1 {
		fmt.Fprintln(out, reason, "stops first. Requests wait for the new one, and get a 503 to try again if that takes over 4 s.")
	}
	if len(c.release.Migrate) > 0 {
		c.gradeAtStop = c.gradeWithoutBoot(ctx)
	}
	return c.place.Vacate(ctx)
}

// Abandon kills the candidate, unless it was promoted.
func (c *Candidate) Abandon() {
	c.decided.Do(func() {
		defer c.guest.Leave()
		if c.version != nil {
			c.version.Close()
		}
		c.folders.Decide(furnish.Failed)
		c.place.GiveBack()
	})
}

// Promote sends new connections to the candidate. The old version is stopped once
// its connections from Dial have closed, or after 30 s: close the idle ones.
func (c *Candidate) Promote() {
	c.decided.Do(func() {
		defer c.guest.Leave()
		c.release.HasFrontPage = c.hasFrontPage
		c.place.Fill(c.version, c.release, c.bundleDir, c.note)
		c.folders.Decide(furnish.Current)
	})
}
