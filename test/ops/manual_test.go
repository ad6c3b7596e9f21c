package ops

import (
	"context"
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

	"github.com/stretchr/testify/require"

	"tidewell/examples"
	"tidewell/internal/user/dev"
	"tidewell/test/harness"
)

const repository = "../.."

// commandsOf returns a page's commands, which are its indented lines. What they print is fenced instead.
func commandsOf(t *testing.T, page string) string {
	text, err := os.ReadFile(filepath.Join(repository, page))
	require.NoError(t, err)
	return strings.Join(regexp.MustCompile(`(?m)^    \S.*$`).FindAllString(string(text), -1), "\n")
}

// follow runs commands in a folder, stops at the first that fails, and returns all that they printed.
func follow(t *testing.T, limit time.Duration, commands, folder string, env []string) string {
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	shell := exec.CommandContext(ctx, "bash", "-euc", commands)
	shell.Dir, shell.Env, shell.SysProcAttr = folder, env, &syscall.SysProcAttr{Setpgid: true}
	shell.Cancel, shell.WaitDelay = func() error { return syscall.Kill(-shell.Process.Pid, syscall.SIGTERM) }, harness.Patience
	said, err := shell.CombinedOutput()
	require.NoError(t, err, "%s", said)
	return string(said)
}

// followInACheckout runs a page's commands in a checkout that has been built, on free ports in place of 8080 and on.
// `tidewell dev` goes to the background, as if to its own terminal. `make test` is what runs this test, so it is only planned.
func followInACheckout(t *testing.T, page string) string {
	checkout := harness.Folder(t, map[string]string{".curlrc": "noproxy = *\nretry = 8\n"}) // a busy machine may refuse a request
	hello := filepath.Join(checkout, "examples/hello")
	require.NoError(t, os.MkdirAll(hello, 0o755))
	require.NoError(t, examples.UnpackHello(t.Context(), hello))
	require.NoError(t, os.Mkdir(filepath.Join(checkout, "bin"), 0o755))
	root, err := filepath.Abs(repository)
	require.NoError(t, err)
	for name, target := range map[string]string{"bin/tidewell": harness.Binary(t, false), "Makefile": root + "/Makefile", "scripts": root + "/scripts"} {
		require.NoError(t, os.Symlink(target, filepath.Join(checkout, name)))
	}
	port, err := dev.FreePortsInARow(3)
	require.NoError(t, err)
	commands := strings.NewReplacer(
		"make demo", "make --assume-old=build demo",
		"make test", "make --dry-run test",
		"bin/tidewell dev", `: >dev.log; bin/tidewell dev --dir cluster --port $PORT >>dev.log 2>&1 &
			dev=$!; trap 'kill $dev; wait $dev; cat dev.log' EXIT
			until grep -q 'The cluster is ready' dev.log; do kill -0 $dev; sleep 0.1; done`,
		":8080/", ":$PORT/", ":8081/", ":$((PORT + 1))/",
	).Replace(commandsOf(t, page))
	env := slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "MAKEFLAGS=") })
	return follow(t, 3*harness.Patience, commands, checkout, append(env,
		fmt.Sprint("PORT=", port), "CURL_HOME="+checkout, "TIDEWELL_RUN_DIR="+checkout, "TIDEWELL_API=", "TIDEWELL_TOKEN="))
}

func TestTheReadmesCommandsRunTheDemoAndDeployAnApp(t *testing.T) {
	t.Parallel()
	require.Regexp(t, `(?s)hello is asleep.*"database":4}.*scripts/test all.*shop v1 answers at.*"database":1}`, followInACheckout(t, "README.md"))
}

func TestTheTutorialsCommandsLeadFromADeployToARewind(t *testing.T) {
	t.Parallel()
	require.Regexp(t, `(?s)counter v1 answers at.*"database":1}.*counter is asleep.*Tidewell-Wake: .*"database":2}.*listening on port.*Welcome\..*UPDATE 1.*"database":3}`,
		followInACheckout(t, "docs/tutorial.md"))
}

func TestTheManualsCommandsLeadFromSignUpToSuspension(t *testing.T) {
	t.Parallel()
	c, folder := harness.Start(t, harness.Options{}), serverFolder(t)
	said := follow(t, harness.Patience, commandsOf(t, "docs/accounts.md"), folder, append(c.Command().Env, "PATH="+filepath.Dir(c.Binary)+":"+os.Getenv("PATH")))

	require.Regexp(t, `(?s)\nshop +\d.*\nshop-pr-1 +\d[^\n]*Z\n\(total\).*acme is suspended.*acme is active.*acme/alice [^\n]* shop-pr-1 +destroy.*\(cluster\) [^\n]* suspend-account`, said)
	bills, err := filepath.Glob(filepath.Join(folder, "acme-20??-??-01.csv"))
	require.NoError(t, err)
	require.Len(t, bills, 1)
}
