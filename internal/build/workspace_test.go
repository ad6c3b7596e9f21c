package build

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/build/plan"
)

func shellIn(t *testing.T, w *workspace, script string) {
	cmd := exec.CommandContext(t.Context(), "/bin/sh", "-ec", script)
	cmd.Dir = w.root.Name()
	output, err := cmd.CombinedOutput()
	require.NoError(t, err, "%s: %s", script, output)
}

// workspaceOf returns one that a script has filled.
func workspaceOf(t *testing.T, script string) *workspace {
	w := &workspace{builder: &Builder{caches: t.TempDir()}, scratch: t.TempDir(), owner: "shop"}
	dir := filepath.Join(w.scratch, "now", appName)
	require.NoError(t, os.MkdirAll(dir, 0o755))
	var err error
	w.root, err = os.OpenRoot(dir)
	require.NoError(t, err)
	t.Cleanup(func() { _ = w.root.Close() })
	shellIn(t, w, script)
	return w
}

func furnishedAfter(t *testing.T, lastBuild, source string, p plan.Plan) *workspace {
	last, w := workspaceOf(t, lastBuild), workspaceOf(t, source)
	require.NoError(t, os.Rename(filepath.Join(last.scratch, "now"), filepath.Join(w.builder.caches, w.owner)))
	require.NoError(t, w.furnish(p))
	return w
}

func TestCachesStayWithinTheAppsFolder(t *testing.T) {
	for _, cache := range []string{".", "up/installed", "up/app", "up/new/deep"} {
		for _, leave := range []string{"mkdir ", "ln -s " + t.TempDir() + " "} {
			w := furnishedAfter(t, "mkdir -p .tidewell/cache; "+leave+shelfOf(cache), "ln -s .. up; touch own", plan.Plan{Caches: []string{cache}})
			beside, err := os.ReadDir(filepath.Dir(w.root.Name()))
			require.NoError(t, err)
			require.Len(t, beside, 1, cache)
			require.FileExists(t, filepath.Join(w.root.Name(), "own"), cache)
		}
	}
}

func TestOnlyCachesPassToTheNextBuild(t *testing.T) {
	p := plan.Plan{Caches: []string{"tmp/cache"}, Installed: []string{"node_modules"}, Inputs: "same"}
	w := furnishedAfter(t, "mkdir -p node_modules .tidewell/cache/npm "+shelfOf("tmp/cache")+"/kept", "true", p)
	shellIn(t, w, "test -d .tidewell/cache/npm; test -d tmp/cache/kept; test ! -e node_modules")
}

func TestNothingThatWasBuiltFromADownloadIsKept(t *testing.T) {
	const downloads = "npm/_cacache pip/http-v2 uv/wheels-v5/pypi bundler/gems go/pkg %2F.next%2Fcache"
	const built = "pip/wheels pipenv/wheels uv/sdists-v9 uv/wheels-v5/index uv/wheels-v5/url pypoetry/artifacts bundler/extensions npm/_npx pnpm/dlx installer any/tool"
	outside := t.TempDir()
	require.NoError(t, os.Mkdir(outside+"/v6", 0o755))
	last := workspaceOf(t, "mkdir -p .tidewell/cache; cd .tidewell/cache; ln -s "+outside+" yarn; mkdir -p "+downloads+" "+built)
	require.NoError(t, last.keepCache())
	next := workspaceOf(t, "true")
	next.builder = last.builder
	require.NoError(t, next.furnish(plan.Plan{}))
	shellIn(t, next, "cd .tidewell/cache; ls -d "+downloads+"; for name in yarn "+built+"; do test ! -e $name; done")
	require.DirExists(t, outside+"/v6")
}
