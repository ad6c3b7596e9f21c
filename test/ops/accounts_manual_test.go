package ops

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

func TestTheManualsCommandsLeadFromSignUpToSuspension(t *testing.T) {
	t.Parallel()
	page, err := os.ReadFile("../../docs/accounts.md")
	require.NoError(t, err)
	script := strings.Join(regexp.MustCompile(`(?m)^    \S.*$`).FindAllString(string(page), -1), "\n")
	c, folder := harness.Start(t, harness.Options{}), serverFolder(t)
	shell := exec.CommandContext(c.Context(), "bash", "-euc", script)
	shell.Dir, shell.Env = folder, append(c.Command().Env, "PATH="+filepath.Dir(c.Binary)+":"+os.Getenv("PATH"))
	said, err := shell.CombinedOutput()
	require.NoError(t, err, "%s", said)

	require.Regexp(t, `(?s)\nshop +\d.*\nshop-pr-1 +\d[^\n]*Z\n\(total\).*acme is suspended.*acme is active.*acme/alice [^\n]* shop-pr-1 +destroy.*\(cluster\) [^\n]* suspend-account`, string(said))
	bills, err := filepath.Glob(filepath.Join(folder, "acme-20??-??-01.csv"))
	require.NoError(t, err)
	require.Len(t, bills, 1)
}
