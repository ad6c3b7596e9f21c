package e2e

import (
	_ "embed"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

//go:embed testdata/notes.js
var notesSource string

const stopsFirst = "stops first"

func TestVersionsShareNoFiles(t *testing.T) {
	runTogether(t, map[string]scenario{
		"lock":      everyChangeWaitsForTheOldVersion,
		"allowed":   cachesAndTheSettingLetVersionsOverlap,
		"old-early": theOldVersionWritesFirstDuringTheBoot,
		"new-early": theNewVersionWritesFirstAsItBoots,
		"old-late":  theOldVersionWritesFirstAsItStops,
		"new-late":  theNewVersionWritesFirstOnceItServes,
		"caches":    theCachesAreNotOnTheVolume,
		"migration": theOldVersionWritesFirstDuringTheMigration,
		"home":      theHomeIsOnTheVolume,
	})
}

func notesFolder(t *testing.T, procfile string) string {
	return harness.Folder(t, map[string]string{"Procfile": procfile, "notes.js": notesSource})
}

// succeeds runs a verb, and returns all that it printed.
func succeeds(t *testing.T, c *harness.Cluster, args ...string) string {
	t.Helper()
	output, err := c.Command(args...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

func notesAt(c *harness.Cluster, name, path string) string {
	return c.GetPatiently(c.Nodes[0], name, path).Body
}

func awaitLogged(c *harness.Cluster, name, text string) {
	c.Eventually("the log has "+text, func() bool { return strings.Contains(c.Tidewell("logs", name), text) })
}

func everyChangeWaitsForTheOldVersion(t *testing.T, c *harness.Cluster, name string) {
	const procfile = "web: flock -nF /data/lock node notes.js\nworker: flock -nF /data/turn sh -c 'trap \"sleep 0.3; exit\" TERM; sleep 1000' || touch /data/clash\n"
	dir := notesFolder(t, procfile+"release: flock -n /data/lock true")
	require.NotContains(t, succeeds(t, c, "deploy", name, dir, "-e", "VERSION=1"), stopsFirst)
	require.Equal(t, "1/a", notesAt(c, name, "/a"))
	for _, verb := range [][]string{{"restart", name}, {"env", "set", name, "VERSION=2"}, {"rollback", name}, {"deploy", name, dir}} {
		require.Contains(t, succeeds(t, c, verb...), stopsFirst)
	}
	c.Sleep(name)
	c.Deploy(name, dir)
	for _, broken := range []string{"web: false", procfile + "release: false"} {
		c.Refused("deploy", name, notesFolder(t, broken))
		require.Equal(t, "1/a", notesAt(c, name, "/"))
	}
	require.True(t, startVerb(t, c.Command("run", name, "--", "sh", "-c", "echo keeping it awake; sleep 1000")).Scan())
	c.Deploy(name, notesFolder(t, "web: trap 'sleep 1' TERM; exec 9>/data/lock; flock -n 9 && node notes.js"))
	c.Deploy(name, notesFolder(t, procfile), "--no-start", "-e", "VERSION=3")
	require.Equal(t, "3/a", notesAt(c, name, "/"))
	require.NotContains(t, c.Tidewell("logs", name), "before it listened")
	c.Tidewell("run", name, "--", "test", "!", "-e", "/data/clash")
}

func cachesAndTheSettingLetVersionsOverlap(t *testing.T, c *harness.Cluster, name string) {
	dir := notesFolder(t, "web: mkdir -p ~/.cache/a ~/.npm/_logs /data/uploads/empty; touch ~/.cache/a/$PORT ~/.npm/_logs/$PORT; node notes.js")
	c.Deploy(name, dir, "-e", "VERSION=1")
	require.NotContains(t, succeeds(t, c, "restart", name), stopsFirst)
	c.Tidewell("run", name, "--", "touch", "/data/uploads/empty/no-more")
	require.Contains(t, succeeds(t, c, "restart", name), stopsFirst)
	require.NotContains(t, succeeds(t, c, "deploy", name, dir, "--overlap"), stopsFirst)
	require.NotContains(t, succeeds(t, c, "deploy", name, dir), stopsFirst)
	require.Contains(t, succeeds(t, c, "deploy", name, dir, "--overlap=false"), stopsFirst)
}

func theOldVersionWritesFirstDuringTheBoot(t *testing.T, c *harness.Cluster, name string) {
	c.Deploy(name, notesFolder(t, "web: node notes.js"), "-e", "VERSION=1")
	change := c.Command("env", "set", name, "VERSION=2", "AWAITS=boot")
	require.NoError(t, change.Start())
	awaitLogged(c, name, "waiting at boot")
	require.Equal(t, "1/a", notesAt(c, name, "/a"))
	c.SQL(name, "CREATE TABLE go ()")
	require.NoError(t, change.Wait())
	require.Equal(t, "2/a/b", notesAt(c, name, "/b"))
}

func theOldVersionWritesFirstDuringTheMigration(t *testing.T, c *harness.Cluster, name string) {
	c.Deploy(name, notesFolder(t, "web: node notes.js"), "-e", "VERSION=1")
	dir := notesFolder(t, "web: node notes.js\n"+`release: test -e ~/notes || { psql $DATABASE_URL -c 'CREATE TABLE looked ()'; until psql $DATABASE_URL -c 'TABLE go'; do sleep 0.05; done; echo '""' >~/notes; }`)
	change := c.Command("deploy", name, dir)
	require.NoError(t, change.Start())
	c.Eventually("the migration has looked", func() bool { return strings.Contains(c.SQL(name, "SELECT to_regclass('looked')"), "looked") })
	require.Equal(t, "1/a", notesAt(c, name, "/a"))
	c.SQL(name, "CREATE TABLE go ()")
	err := change.Wait()
	c.Deploy(name, dir, "-e", "VERSION=2")
	require.Equal(t, "2/a", notesAt(c, name, "/"))
	require.Error(t, err)
}

func theNewVersionWritesFirstAsItBoots(t *testing.T, c *harness.Cluster, name string) {
	c.Deploy(name, notesFolder(t, "web: node notes.js"), "-e", "VERSION=1", "-e", "SAVE_AT=stop")
	require.Equal(t, "1/a", notesAt(c, name, "/a"))
	require.Contains(t, succeeds(t, c, "env", "set", name, "VERSION=2", "SAVE_AT=boot"), stopsFirst)
	require.Equal(t, "2/a", notesAt(c, name, "/"))
}

// lingerWithANote leaves version 2 serving, and version 1 about to save a note as it stops.
func lingerWithANote(t *testing.T, c *harness.Cluster, name string) {
	c.Deploy(name, notesFolder(t, "web: node notes.js\nworker: sleep 1000"), "-e", "VERSION=1", "-e", "SAVE_AT=stop", "-e", "AWAITS=stop")
	require.Equal(t, "1/a", notesAt(c, name, "/a"))
	require.NotContains(t, succeeds(t, c, "env", "set", name, "VERSION=2", "SAVE_AT=request,stop", "AWAITS="), stopsFirst)
}

func theOldVersionWritesFirstAsItStops(t *testing.T, c *harness.Cluster, name string) {
	lingerWithANote(t, c, name)
	c.SQL(name, "CREATE TABLE go ()")
	awaitLogged(c, name, "boots again")
	require.Equal(t, "2/a/b", notesAt(c, name, "/b"))
}

func theNewVersionWritesFirstOnceItServes(t *testing.T, c *harness.Cluster, name string) {
	lingerWithANote(t, c, name)
	require.Equal(t, "2/b", notesAt(c, name, "/b"))
	c.SQL(name, "CREATE TABLE go ()")
	awaitLogged(c, name, "EROFS")
	require.Equal(t, `"/b"`, c.Tidewell("run", name, "cat", "/data/notes"))
}

func theHomeIsOnTheVolume(t *testing.T, c *harness.Cluster, name string) {
	c.Deploy(name, notesFolder(t, "web: node notes.js"), "--build", "touch ~/writable")
	const script = `export NPM_CONFIG_UPDATE_NOTIFIER=false; npm run no-such-script 2>/dev/null; echo ~ ~app "$(npm config get cache)" $XDG_CACHE_HOME $(ls -A /data)`
	require.Equal(t, "/data /data /tmp/.npm /tmp/.cache", c.Tidewell("run", name, "--", "sh", "-c", script))
}

func theCachesAreNotOnTheVolume(t *testing.T, c *harness.Cluster, name string) {
	run := func(script string) string { return c.Tidewell("run", name, "--", "sh", "-ec", script) }
	c.Deploy(name, notesFolder(t, `web: node -r ./notes.js -e 'net.createServer().listen(os.homedir() + "/.pm2/rpc.sock")'`), "-e", "VERSION=1", "-e", "SAVE_AT=never")
	require.Equal(t, "1/a", notesAt(c, name, "/a"))
	c.Sleep(name)
	require.Equal(t, "1/a", notesAt(c, name, "/"))

	const fill = `mkdir -p ~/.cache/tool; touch ~/.cache/tool/file; `
	require.Equal(t, "/tmp/.cache/tool/file", run(fill+`touch -h ~/.cache || ln ~/.cache ~/hard || mv ~/.cache ~/moved || rm -rf ~/.cache; realpath -e ~/.cache/tool/file; ls -A /data`))

	c.Deploy(name, notesFolder(t, "web: node notes.js"), "-e", "HOME=/data")
	run(fill)
	c.Tidewell("env", "unset", name, "HOME")
	require.Equal(t, "/data/.cache/tool/file", run("realpath -e ~/.cache/tool/file"), "what is on the volume is never hidden")
}
