// Package known shows the bugs that are still open, on real nodes. Each is a Python script
// that is expected to fail: it exits with 1 if its bug showed, 0 if the product was right,
// and 2 if it could not tell. The scripts' helpers are in lib.py.
package known

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

type bug struct {
	script  string // in this folder
	journal string // from journal/bugs/open
	kind    kind
}

type kind int

const (
	slow   kind = iota // always shows, but takes over a minute, and runs under the long tag
	quick              // always shows within a minute, even on a busy machine
	racy               // as quick, but must show only under the long tag
	timed              // shows unless the machine is too quick or too small for it, and runs under the long tag
	unseen             // has never shown its bug, so it must find the product right; runs under the long tag
	fixed              // must find the product right; runs under the long tag
)

const (
	scriptsAtOnce = 5
	quickLimit    = 5 * time.Minute
	cleanUpLimit  = time.Minute
)

var (
	running        = make(chan struct{}, scriptsAtOnce)
	verdictLine    = regexp.MustCompile(`(?m)^(BUG|right): .*`)
	earlierRelease = regexp.MustCompile(`TIDEWELL_([0-9A-F]{7})\b`)
)

func TestMain(m *testing.M) { harness.Main(m) }

func TestQuickBugsStillShow(t *testing.T) {
	expectBugs(t, quickLimit, bugs, bug.isQuick)
}

func (b bug) isQuick() bool { return b.kind == quick || b.kind == racy }

func expectBugs(t *testing.T, limit time.Duration, bugs []bug, wanted func(bug) bool) {
	require.True(t, slices.ContainsFunc(bugs, wanted), "no script would run")
	for _, b := range bugs {
		if !wanted(b) {
			continue
		}
		t.Run(strings.TrimSuffix(b.script, ".py"), func(t *testing.T) {
			t.Parallel()
			running <- struct{}{}
			defer func() { <-running }()
			status, output := runScript(t, b.script, limit)
			report, err := b.judge(status, output)
			if errors.Is(err, errNotHere) {
				t.Logf("%v: %s", err, report)
				return
			}
			require.NoError(t, err, "see journal/bugs/open/%s\n%s", b.journal, output)
			t.Log(report)
		})
	}
}

var (
	errGone      = errors.New("the bug has gone: remove the script and its known issue")
	errNotHere   = errors.New("the bug did not show this time")
	errShown     = errors.New("the bug has shown at last: put this output in its entry")
	errBack      = errors.New("the bug is back")
	errNoVerdict = errors.New("the script could not tell")
)

// judge wants a verdict as well as a status, since Python exits with 1 on its own errors too.
func (b bug) judge(status int, output string) (report string, err error) {
	verdict := verdictLine.FindString(output)
	isRight := status == 0 && strings.HasPrefix(verdict, "right")
	showed := status == 1 && strings.HasPrefix(verdict, "BUG")
	switch {
	case showed && b.kind == unseen:
		return "", errShown
	case showed && b.kind == fixed:
		return "", errBack
	case showed:
		return "failed as expected. " + verdict, nil
	case isRight && (b.kind == unseen || b.kind == fixed):
		return verdict, nil
	case isRight && (b.kind == timed || b.kind == racy):
		return verdict, errNotHere
	case isRight:
		return "", errGone
	default:
		return "", fmt.Errorf("%w: exit status %d", errNoVerdict, status)
	}
}

func TestEachScriptPassesWithOnlyOneVerdict(t *testing.T) {
	for _, c := range []struct {
		kind   kind
		status int
		output string
		want   error
	}{
		{quick, 1, "deployed\nBUG: lost a row\n", nil},
		{quick, 0, "right: kept the row\n", errGone},
		{slow, 0, "right: kept the row\n", errGone},
		{timed, 1, "BUG: lost a row\n", nil},
		{timed, 0, "right: kept the row\n", errNotHere},
		{racy, 0, "right: kept the row\n", errNotHere},
		{unseen, 0, "right: kept the row\n", nil},
		{unseen, 1, "BUG: lost a row\n", errShown},
		{fixed, 0, "right: kept the row\n", nil},
		{fixed, 1, "BUG: lost a row\n", errBack},
		{unseen, 0, "", errNoVerdict},
		{timed, 2, "cannot tell: no cluster\n", errNoVerdict},
		{slow, 1, "ModuleNotFoundError: No module named 'h2'\n", errNoVerdict},
	} {
		_, err := bug{kind: c.kind}.judge(c.status, c.output)
		assert.ErrorIs(t, err, c.want, "%+v", c)
	}
}

func runScript(t *testing.T, script string, limit time.Duration) (status int, output string) {
	env := scriptEnv(t, script)
	// A file, since a pipe would be held open by any process that the script leaves behind.
	log, err := os.Create(filepath.Join(t.TempDir(), "output"))
	require.NoError(t, err)
	defer log.Close()

	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	cmd := exec.CommandContext(ctx, "/usr/bin/python3", "-B", script) // Debian's, which has the modules
	cmd.Env, cmd.Stdout, cmd.Stderr = env, log, log
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) } // lets it stop its nodes
	cmd.WaitDelay = cleanUpLimit
	require.NoError(t, cmd.Start())
	_ = cmd.Wait() // the status says more

	written, err := os.ReadFile(log.Name())
	require.NoError(t, err)
	require.NoError(t, ctx.Err(), "%s", written)
	return cmd.ProcessState.ExitCode(), string(written)
}

// scriptEnv gives a script the program, its ports, and each earlier release that it names.
func scriptEnv(t *testing.T, script string) []string {
	here, err := os.Getwd()
	require.NoError(t, err)
	env := map[string]string{"PYTHONPATH": here, "TIDEWELL_BIN": harness.Binary(t, false)}
	for _, match := range earlierRelease.FindAllStringSubmatch(read(t, script), -1) {
		if name, commit := match[0], strings.ToLower(match[1]); env[name] == "" {
			env[name] = harness.BinaryAt(t, commit)
		}
	}
	env["PORT0"] = fmt.Sprint(claimPorts(t))
	all := os.Environ()
	for name, value := range env {
		all = append(all, name+"="+value)
	}
	return all
}

func read(t *testing.T, path string) string {
	t.Helper()
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(text)
}
