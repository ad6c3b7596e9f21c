package cli

import (
	"io/fs"
	"os/exec"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/app/procfile"
	"tidewell/internal/build/plan"
	"tidewell/internal/front/client"
	"tidewell/internal/stack/bundle"
	"tidewell/internal/user/detect"
)

func inNewFolder(t *testing.T, script string) {
	t.Chdir(t.TempDir())
	t.Setenv("GIT_CONFIG_GLOBAL", "/dev/null")
	printed, err := exec.CommandContext(t.Context(), "sh", "-ec", script).CombinedOutput()
	require.NoError(t, err, "%s", printed)
}

func uploadedOfSite(t *testing.T, folder, static, envFile string) (names []string, _ error) {
	return uploadedAfter(t, app.Release{}, folder, detect.Given{Static: static}, envFile)
}

func uploadedAfter(t *testing.T, current app.Release, folder string, given detect.Given, envFile string) (names []string, _ error) {
	p, err := readProject(t.Context(), folder, envFile, procfile.Config{}, nil)
	require.NoError(t, err)
	given.Exclude = p.config.Exclude
	found, err := detect.Folder(folder, given)
	require.NoError(t, err)
	exclude, err := trimSite(t.Context(), &found, folder, envFile, p, current)
	files, _ := bundle.Without(bundle.DirFS(folder), slices.Concat(found.Exclude, exclude))
	require.NoError(t, fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && !app.IsHiddenInSite(name) {
			names = append(names, name)
		}
		return err
	}))
	return names, err
}

func TestASiteLeavesOutWhatGitIgnores(t *testing.T) {
	const site = `mkdir -p s/a; touch s/index.html s/a/b.css s/a/key "s/ [k] *"; printf 'key\r\n' >s/a/.gitignore; echo ' ?k*' >s/.gitignore; `
	for name, script := range map[string]string{
		"no repository":        "",
		"its own":              "git init -q s; touch s/local; echo local >s/.git/info/exclude",
		"one above":            "git init -q; touch s/local; echo local >.gitignore",
		"one that ignores all": "git init -q; echo '*' >.gitignore",
		"a nested one":         "git init -q s; git init -q s/a",
		"a tracked file":       "git init -q; git add s/a/b.css; echo '*.css' >.gitignore",
	} {
		t.Run(name, func(t *testing.T) {
			inNewFolder(t, site+script)
			for _, static := range []string{"", "."} {
				names, err := uploadedOfSite(t, "s", static, "")
				require.NoError(t, err)
				assert.Equal(t, []string{"a/b.css", "index.html"}, names)
			}
		})
	}
}

func TestAnIgnoredOutputIsPublishedButNoSiteLosesItsFrontPage(t *testing.T) {
	inNewFolder(t, "git init -q; mkdir dist; touch index.html dist/index.html dist/a.js; printf 'dist\nindex.html' >.gitignore")
	names, err := uploadedOfSite(t, ".", "dist", "")
	require.NoError(t, err)
	assert.Equal(t, []string{"dist/a.js", "dist/index.html"}, names)
	_, err = uploadedOfSite(t, ".", ".", "")
	assert.ErrorContains(t, err, "!/index.html")
}

func TestNoNameForAFileOfVariablesPublishesIt(t *testing.T) {
	inNewFolder(t, `git init -q own; git init -q clone; echo A=new >own/keys; cd clone; touch index.html; echo A=old >keys; cp ../own/keys copy; echo '!keys' >.tidewellignore`)
	names, err := uploadedOfSite(t, "clone", ".", "own/keys")
	require.NoError(t, err)
	assert.Equal(t, []string{"index.html"}, names)
}

func TestAnEarlierDeploysFileOfVariablesIsNotPublished(t *testing.T) {
	inNewFolder(t, `touch index.html; printf 'NEW=1\r\nKEY=secret\r\n' >prod.txt; echo KEY=sample >sample.txt`)
	names, err := uploadedAfter(t, app.Release{Env: map[string]string{"KEY": "secret"}}, ".", detect.Given{Static: "."}, "")
	require.NoError(t, err)
	assert.Equal(t, []string{"index.html", "sample.txt"}, names)
}

func TestABuildKeepsOnlyTheIgnoredFilesThatItsSiteDoesNotReach(t *testing.T) {
	inNewFolder(t, `mkdir web a b; touch web/index.html web/k.sql a/k.sql b/k.sql input.sql; echo '*.sql' >.gitignore; ln -s web public; ln -s ../a web/a; ln -s ../b a/b`)
	names, err := uploadedAfter(t, app.Release{}, ".", detect.Given{Static: "public", Build: "true"}, "")
	require.NoError(t, err)
	assert.Equal(t, []string{"a/b", "input.sql", "public", "web/a", "web/index.html"}, names)
}

func TestADebugFlagIsAskedAboutOnce(t *testing.T) {
	inNewFolder(t, `echo DJANGO_DEBUG=True >.env`)
	p, err := readProject(t.Context(), ".", "", procfile.Config{}, nil)
	require.NoError(t, err)
	assert.Empty(t, p.config.Env)
	after := func(value string, fromFile bool) error {
		return checkDebugFlags(p.debugFlags, app.Release{Env: map[string]string{"DJANGO_DEBUG": value}, EnvFromFile: map[string]bool{"DJANGO_DEBUG": fromFile}})
	}
	assert.ErrorContains(t, checkDebugFlags(p.debugFlags, app.Release{}), "-e DJANGO_DEBUG=False")
	assert.Error(t, after("True", true))
	assert.NoError(t, after("True", false))
	assert.NoError(t, after("False", true))
}

func TestDevelopmentIsTurnedOnOnlyOnPurpose(t *testing.T) {
	inNewFolder(t, `printf 'NODE_ENV=development\nRAILS_ENV=test\nRACK_ENV=staging\nAPP_ENV=dev\nFLASK_DEBUG=1\nDEBUG=True\nGIN_MODE=debug\nDJANGO_SETTINGS_MODULE=s.settings.dev\n' >.env; printf '[env]\nAPP_ENV="development"' >tidewell.toml`)
	for _, envFile := range []string{"", ".env"} {
		p, err := readProject(t.Context(), ".", envFile, procfile.Config{}, []string{"DEBUG=1"})
		require.NoError(t, err)
		assert.Equal(t, map[string]string{"NODE_ENV": "production", "RAILS_ENV": "production", "RACK_ENV": "staging", "APP_ENV": "development", "FLASK_DEBUG": "0", "GIN_MODE": "release"}, p.config.Env)
	}
}

func TestOnlyTheStepThatBuildsIsLentTheContestedVariables(t *testing.T) {
	inNewFolder(t, `printf 'NODE_ENV=development\nDATABASE_URL=mine\nVITE_A=laptop\nVITE_B=b\n' >.env; printf 'VITE_A=stage\nNODE_ENV=production' >.env.staging`)
	p, err := readProject(t.Context(), ".", "", procfile.Config{}, nil)
	require.NoError(t, err)
	found := detect.App{Static: app.StaticApp, ProductionNames: []string{"VITE_"}}
	found.Plan.Steps = []plan.Step{{Title: "Install", Command: "install"}, {Title: plan.BuildTitle, Command: `cat .env; echo "$VITE_A$TIDEWELL_DOTENV"; exit 3 # a comment`}}
	lent := leaveToBuilder(".", p, &found, app.Release{}, client.Change{FileEnv: p.config.Env})
	assert.Equal(t, "install", found.Plan.Steps[0].Command)
	build := exec.CommandContext(t.Context(), "sh", "-c", found.Plan.Steps[1].Command)
	build.Env = append(build.Environ(), lentDotenv+"="+lent, "VITE_A=laptop")
	printed, err := build.Output()
	assert.EqualError(t, err, "exit status 3")
	assert.Equal(t, "VITE_A='laptop'\n\n", string(printed))
	assert.NoFileExists(t, ".env")
}

func TestAVariableThatTheShellWouldReplaceIsRefused(t *testing.T) {
	for _, name := range client.ShellVariables {
		assert.ErrorContains(t, client.Change{FileEnv: map[string]string{name: "a"}}.Check(), "the shell sets "+name)
		assert.ErrorContains(t, client.Change{SetEnv: map[string]string{name: "a"}}.Check(), "the shell sets "+name)
	}
	assert.NoError(t, client.Change{SetEnv: map[string]string{"DB_PWD": "a"}}.Check())
}
