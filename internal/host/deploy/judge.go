package deploy

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/damage"
	"tidewell/internal/host/service"
	"tidewell/internal/wait"
)

// restartPatience is how long a restart waits for the current version's answer: it may be the cure for a hang.
const restartPatience = 2 * time.Second

// errorLogPatience is for an app that prints its error after it has answered.
const errorLogPatience = 300 * time.Millisecond

// deployProbe returns what the candidate's boot must pass. A release that runs although it fails that can still be restarted.
func (c *Candidate) deployProbe(ctx context.Context) service.HTTPProbe {
	next := c.release
	current, running := c.stack.App.Current()
	probe := service.DeployProbe(c.stack.App.HostName(), next.HealthPath)
	isRestart := next.Bundle == current.Bundle && next.HealthPath == current.HealthPath && slices.Equal(next.Web, current.Web) && maps.Equal(next.Env, current.Env)
	if isRestart && running != nil {
		ctx, cancel := context.WithTimeout(ctx, restartPatience)
		defer cancel()
		if _, err := running.Probe(ctx, probe); err != nil {
			return c.stack.App.Service(next, 0).HTTPProbe
		}
	}
	return probe
}

// startAndJudge starts the candidate. Many servers pass the probe without running the app's code, so a release must not break
// its health path, or else the front page. Some apps have none, and even exit when asked for it. So if the page fails,
// the current release is tried too, in a process that serves nobody.
func (c *Candidate) startAndJudge(ctx context.Context, server Program, out io.Writer) error {
	healthPath := c.release.HealthPath
	current, _ := c.stack.App.Current()
	c.hasFrontPage = c.release.HasFrontPage && c.release.Bundle == current.Bundle
	var status int
	server.HTTPProbe = server.HTTPProbe.Noting(&status)
	if err := c.start(ctx, server, out); err != nil {
		return err
	}
	inDoubt := c.release.Bundle != current.Bundle || status == http.StatusInternalServerError
	if healthPath != "" {
		inDoubt = status >= http.StatusBadRequest && healthPath == current.HealthPath
		if status >= http.StatusMultipleChoices && out != nil {
			fmt.Fprintf(out, "GET %s for %s ended at status %d, which shows only that the app answers.\n", healthPath, c.stack.App.HostName(), status)
		}
	}
	enough := c.enoughAfter(current, status)
	if c.release.Version == 1 {
		return c.tellOfBrokenPage(ctx, server, status, out)
	} else if !inDoubt || enough == service.Crashes {
		return nil
	}
	grade, objection := c.grade(ctx, enough)
	c.hasFrontPage = grade == service.Serves && healthPath == ""
	if c.version.IsFenced() {
		return ErrHasFiles
	} else if objection == nil {
		return nil
	} else if grade == service.Lacks && !c.currentHasFrontPage(ctx) {
		return nil
	} else if out != nil {
		fmt.Fprintf(out, "%v. Trying whether the current release does better; a --health-path that gives 200 would spare that.\n", objection)
	}
	least, err := service.Serves, error(nil)
	if grade != service.Lacks {
		least, err = c.gradeCurrent(ctx, current, server)
	}
	if err != nil {
		return err
	} else if least = min(least, enough); least > grade {
		server.HTTPProbe = service.GradeProbe(c.stack.App.HostName(), healthPath, least, &grade)
	}
	return c.start(ctx, server, out)
}

// tellOfBrokenPage has a first release go live whatever its front page gives, since variables and migrations may be yet to come.
// The page is asked for only on a doubt, as it may count a visit: if the release was built here or is an image, or if its probe got a 500.
func (c *Candidate) tellOfBrokenPage(ctx context.Context, server Program, probed int, out io.Writer) error {
	if isBuilt := len(c.release.Path) > 0 || c.release.OwnRoot; out == nil || c.release.HealthPath != "" || !isBuilt && probed != http.StatusInternalServerError {
		return nil
	}
	grade, objection := c.grade(ctx, service.Lacks)
	if c.hasFrontPage = grade == service.Serves; objection == nil {
		return nil
	} else if !wait.For(ctx, errorLogPatience) {
		return context.Cause(ctx)
	}
	fmt.Fprintf(out, "The app may not work yet: %v. What it has printed is above, and `tidewell logs` has what follows.\n", objection)
	if connected, _ := c.version.Probe(ctx, server.HTTPProbe); connected {
		return nil
	}
	return c.start(ctx, server, out) // some apps exit at a page that they lack
}

// enoughAfter returns the grade that passes however well the current release does. No way back may be barred:
// a site after a server may be its maintenance page, and files that have been live may mean their 403.
func (c *Candidate) enoughAfter(current app.Release, status int) service.Grade {
	var servers []string
	if c.stack.Servers != nil {
		servers = c.stack.Servers()
	}
	wasLive, afterSite := slices.Contains(servers, c.release.Bundle), current.Static != ""
	switch {
	case afterSite && wasLive:
		return service.Crashes
	case afterSite && (len(servers) > 0 || c.release.HealthPath != "" && status == http.StatusNotFound):
		return service.TurnsAway
	case wasLive && c.release.Bundle != current.Bundle:
		return service.Forbids
	case afterSite:
		return service.Lacks
	}
	return service.Serves
}

// grade asks the process that the candidate has started.
func (c *Candidate) grade(ctx context.Context, enough service.Grade) (grade service.Grade, objection error) {
	_, objection = c.version.Probe(ctx, service.GradeProbe(c.stack.App.HostName(), c.release.HealthPath, enough, &grade))
	return grade, objection
}

// gradeRunning asks the version that serves, if there is one.
func (c *Candidate) gradeRunning(ctx context.Context) (grade service.Grade, isRunning bool) {
	_, running := c.stack.App.Current()
	if running == nil || c.place.IsVacated() {
		return 0, false
	}
	_, _ = running.Probe(ctx, service.GradeProbe(c.stack.App.HostName(), c.release.HealthPath, service.Serves, &grade))
	return grade, true
}

// currentHasFrontPage boots nothing: every API gives 404 there.
func (c *Candidate) currentHasFrontPage(ctx context.Context) bool {
	if grade, isRunning := c.gradeRunning(ctx); isRunning {
		return grade == service.Serves
	}
	current, _ := c.stack.App.Current()
	return current.HasFrontPage
}

// gradeWithoutBoot is for a release with a migration, which an app that fits the schema to itself as it boots would undo.
func (c *Candidate) gradeWithoutBoot(ctx context.Context) service.Grade {
	if c.place.IsVacated() {
		return c.gradeAtStop
	} else if grade, isRunning := c.gradeRunning(ctx); isRunning {
		return grade
	} else if current, _ := c.stack.App.Current(); current.HasFrontPage && c.release.HealthPath == "" {
		return service.Serves
	}
	return service.Crashes
}

// gradeCurrent boots the current release in the place of the candidate's server. One whose files are lost serves nothing.
func (c *Candidate) gradeCurrent(ctx context.Context, current app.Release, server Program) (service.Grade, error) {
	dir, err := c.stack.App.FindBundle(ctx)
	if damage.Proved(err) {
		return service.Crashes, nil
	} else if err != nil {
		return 0, fmt.Errorf("try the current release: %w", err)
	} else if current.Static != "" {
		return service.Serves, nil
	} else if len(c.release.Migrate) > 0 {
		return c.gradeWithoutBoot(ctx), nil
	}
	earlier := Program{c.stack.App.Service(current, server.Port), current, dir}
	earlier.HTTPProbe = server.HTTPProbe
	grade := service.Crashes
	if err = c.start(ctx, earlier, nil); errors.Is(err, ErrHasFiles) {
		return 0, err
	} else if err == nil {
		grade, _ = c.grade(ctx, service.Serves)
	}
	return grade, nil
}

// HasFrontPage is for the field of that name in its release.
func (c *Candidate) HasFrontPage() bool { return c.hasFrontPage }
