package ops

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/host/service"
	"tidewell/internal/user/dev"
	"tidewell/test/harness"
)

// startUpdatable starts a cluster in which each node sees /usr through an overlay of its own, and a kernel name that is in a file.
func startUpdatable(t *testing.T, flags ...string) *harness.Cluster {
	return startUpdatableWith(t, harness.Options{NodeFlags: flags})
}

func startUpdatableWith(t *testing.T, opts harness.Options) *harness.Cluster {
	c := harness.Start(t, opts)
	const script = `mount -t overlay overlay -o "lowerdir=/usr,upperdir=$0/upper,workdir=$0/work" /usr &&
		mount --bind "$0/kernel" /proc/sys/kernel/osrelease && exec "$@"`
	for _, n := range c.Nodes {
		harness.WriteFiles(t, systemOf(n), map[string]string{"upper/.keep": "", "work/.keep": "", "kernel": "99.1.0\n"})
		n.Argv = append([]string{"unshare", "--mount", "sh", "-c", script, systemOf(n)}, n.Argv...)
	}
	c.Restart(c.Nodes...)
	return c
}

func systemOf(n *dev.Node) string { return n.Dir + "-system" }

// runtimeFiles are libc, node and redis-server.
func runtimeFiles(t *testing.T) []string {
	files := []string{"/lib/x86_64-linux-gnu/libc.so.6", "node", "redis-server"}
	for i, name := range files {
		path, err := exec.LookPath(name)
		require.NoError(t, err)
		files[i], err = filepath.EvalSymlinks(path)
		require.NoError(t, err)
	}
	return files
}

// update replaces files on nodes as a package manager does, by longer ones that work as well.
func update(t *testing.T, files []string, nodes ...*dev.Node) {
	for _, n := range nodes {
		for _, path := range files {
			replace(t, n, path, func(content []byte) []byte { return append(content, "updated"...) })
		}
	}
}

func replace(t *testing.T, n *dev.Node, path string, change func([]byte) []byte) {
	root := fmt.Sprintf("/proc/%d/root", n.PID)
	require.FileExists(t, root+"/usr/.keep", "the node must have its overlay")
	require.True(t, strings.HasPrefix(path, "/usr/"), "%s is outside the overlay", path)
	content, err := os.ReadFile(root + path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(root+path+".new", change(content), 0o755))
	require.NoError(t, os.Rename(root+path+".new", root+path))
}

// runsFormerFiles reports whether an awake app's processes map files that are not installed.
func runsFormerFiles(t *testing.T, c *harness.Cluster, name string) bool {
	pids := harness.Processes(c.Status(name).ID)
	require.NotEmpty(t, pids)
	return slices.ContainsFunc(pids, func(pid int) bool {
		maps, _ := os.ReadFile(fmt.Sprintf("/proc/%d/maps", pid))
		return slices.ContainsFunc(strings.Split(string(maps), "\n"), func(line string) bool {
			return strings.Contains(line, "/kept/") || strings.Contains(line, " /usr/") && strings.HasSuffix(line, "(deleted)")
		})
	})
}

func awaitKept(c *harness.Cluster, path string, copies int) {
	installed, _ := os.Stat(path)
	c.Eventually(fmt.Sprint(copies, " nodes keep ", path), func() bool { return keptOfSize(c, installed.Size()) == copies })
}

func keptOfSize(c *harness.Cluster, size int64) (count int) {
	paths, _ := filepath.Glob(filepath.Join(c.Dir, "*", "kept", strings.Repeat("?", 32)))
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil && info.Size() == size {
			count++
		}
	}
	return count
}

func awaitRenewed(t *testing.T, c *harness.Cluster, names ...string) {
	for _, name := range names {
		c.Eventually(name+" is renewed", func() bool {
			status := c.Status(name)
			log, err := os.ReadFile(c.Node(status.Owner).LogPath())
			require.NoError(t, err)
			return strings.Contains(string(log), fmt.Sprintf(`"stack was renewed","stack":%q`, status.ID)) && !status.Outdated
		})
	}
}

func requireVisit(t *testing.T, c *harness.Cluster, name, wake string, want counters) {
	t.Helper()
	reply := c.GetPatiently(c.Live(), name, "/")
	var got counters
	reply.JSON(t, &got)
	require.Equal(t, want, got)
	require.Equal(t, wake, reply.Wake())
}

const callsAModule = "CREATE OR REPLACE FUNCTION f() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 42; END'; SELECT f()"

func TestImagesOutliveAPackageUpdate(t *testing.T) {
	t.Parallel()
	c, files := startUpdatable(t), runtimeFiles(t)
	c.Deploy("hello", harness.NodeApp(t, nil))
	requireVisit(t, c, "hello", "", counters{1, 1, 1})
	c.Sleep("hello")
	requireVisit(t, c, "hello", "image", counters{2, 2, 2})
	require.False(t, runsFormerFiles(t, c, "hello"), "a usual wake shares the installed files")

	update(t, files, c.Nodes...) // while it is awake
	for visit := 3; visit <= 4; visit++ {
		c.Sleep("hello")
		requireVisit(t, c, "hello", "image", counters{visit, visit, visit})
		require.True(t, runsFormerFiles(t, c, "hello"))
	}
	require.Equal(t, "42", c.SQL("hello", callsAModule))
}

func TestAStandbyGetsTheFilesThatItNeverHad(t *testing.T) {
	t.Parallel()
	c, files := startUpdatable(t), runtimeFiles(t)
	home := c.Nodes[0]
	update(t, files, c.Others(home)...)
	c.Deploy("hello", harness.NodeApp(t, nil), "--node", home.Name)
	requireVisit(t, c, "hello", "", counters{1, 1, 1})
	c.Sleep("hello")
	home.Stop(c.Context())
	requireVisit(t, c, "hello", "image", counters{2, 2, 2})
}

// A request reaches the standby after the images, and before the files that they map.
func TestAWakeFetchesTheFilesThatItsNodeLacks(t *testing.T) {
	t.Parallel()
	c := startUpdatableWith(t, harness.Options{Faults: true})
	programs, err := service.Programs{}.Find()
	require.NoError(t, err)
	server, home := filepath.Join(programs.PostgresBin, "postgres"), c.Nodes[0]
	update(t, append(runtimeFiles(t), server), c.Others(home)...)
	for _, n := range c.Others(home) {
		replace(t, n, service.PostgresModules(server)+"/plpgsql.so", func([]byte) []byte { return []byte("another build") })
	}
	c.Deploy("hello", harness.NodeApp(t, nil), "--node", home.Name)
	requireVisit(t, c, "hello", "", counters{1, 1, 1})

	others := c.Others(home)
	imagesArrived := []*harness.Trap{c.Arm(others[0], "standby.files", "wait"), c.Arm(others[1], "standby.files", "wait")}
	c.Sleep("hello")
	c.Eventually("a standby has the images", func() bool { return slices.ContainsFunc(imagesArrived, (*harness.Trap).Fired) })
	standby := others[slices.IndexFunc(imagesArrived, (*harness.Trap).Fired)]
	require.NoError(t, os.RemoveAll(filepath.Join(home.Dir, "images", string(c.Status("hello").ID))), "or the home would wake it")
	requireVisit(t, c, "hello", "image", counters{2, 2, 2})
	require.Equal(t, standby.Name, c.Owner("hello").Name)
	require.EqualValues(t, "image", c.Status("hello").Details[app.DB].Origin)
	require.Equal(t, "42", c.SQL("hello", callsAModule))
}

func TestAStackBootsIfNoReplicaHasItsFiles(t *testing.T) {
	t.Parallel()
	c := startUpdatable(t)
	c.Deploy("hello", harness.NodeApp(t, nil))
	requireVisit(t, c, "hello", "", counters{1, 1, 1})
	c.Sleep("hello")
	update(t, runtimeFiles(t), c.Nodes...)
	for _, n := range c.Nodes {
		n.Stop(c.Context())
		require.NoError(t, os.RemoveAll(filepath.Join(n.Dir, "kept")))
	}
	c.Restart(c.Nodes...)
	requireVisit(t, c, "hello", "cold", counters{Memory: 1, Cache: 1, Database: 2})
}

// The new module is no library at all, so a session that loads it fails.
func TestAnOldPostgreSQLLoadsItsOwnModules(t *testing.T) {
	t.Parallel()
	c := startUpdatable(t)
	c.Deploy("hello", harness.NodeApp(t, nil))
	requireVisit(t, c, "hello", "", counters{1, 1, 1})
	c.Sleep("hello")
	programs, err := service.Programs{}.Find()
	require.NoError(t, err)
	server := filepath.Join(programs.PostgresBin, "postgres")
	update(t, []string{server}, c.Nodes...)
	for _, n := range c.Nodes {
		replace(t, n, service.PostgresModules(server)+"/plpgsql.so", func([]byte) []byte { return []byte("another build") })
	}

	for visit := 2; visit <= 4; visit++ {
		requireVisit(t, c, "hello", "image", counters{visit, visit, visit})
		require.EqualValues(t, "image", c.Status("hello").Details[app.DB].Origin)
		require.Equal(t, "42", c.SQL("hello", callsAModule))
		if c.Sleep("hello"); visit == 3 {
			c.Owner("hello").Stop(c.Context())
		}
	}
}

func TestAPostgreSQLThatIsAwakeInItsUpdateLoadsItsOwnModules(t *testing.T) {
	t.Parallel()
	c, folder := startUpdatable(t), harness.NodeApp(t, nil)
	for _, name := range []string{"booted", "woken"} {
		c.Deploy(name, folder, "--idle", "1h")
		requireVisit(t, c, name, "", counters{1, 1, 1})
	}
	c.Sleep("woken")
	requireVisit(t, c, "woken", "image", counters{2, 2, 2})
	programs, err := service.Programs{}.Find()
	require.NoError(t, err)
	server := filepath.Join(programs.PostgresBin, "postgres")
	update(t, []string{server}, c.Nodes...)
	for _, n := range c.Nodes {
		replace(t, n, service.PostgresModules(server)+"/plpgsql.so", func([]byte) []byte { return []byte("another build") })
	}
	require.Equal(t, "42", c.SQL("booted", callsAModule))
	require.Equal(t, "42", c.SQL("woken", callsAModule))
}

func TestOutdatedStacksAreRenewedWithTheirKeys(t *testing.T) {
	t.Parallel()
	c, files := startUpdatable(t, "--renew-within", "10s", "--renew-servers-within", "10s"), runtimeFiles(t)
	folder := harness.NodeApp(t, nil)
	for _, name := range []string{"sleeper", "busy"} {
		c.Deploy(name, folder, "--idle", "1h")
		requireVisit(t, c, name, "", counters{1, 1, 1})
	}
	c.Sleep("sleeper")
	update(t, files, c.Nodes...)

	c.Eventually("the awake app is counted", func() bool { return c.Status("busy").Outdated })
	require.Regexp(t, `busy .* outdated`, c.Tidewell("ls"))
	require.Regexp(t, `\ntidewell_stacks_outdated [12]\n`, metricsOf(t, c, c.Owner("busy")))

	awaitRenewed(t, c, "sleeper", "busy")
	requireVisit(t, c, "sleeper", "image", counters{1, 2, 2})
	var got counters
	c.Get(c.Live(), "busy", "/").JSON(t, &got)
	require.Equal(t, counters{1, 2, 2}, got)
	require.False(t, runsFormerFiles(t, c, "sleeper") || runsFormerFiles(t, c, "busy"))
	require.NotContains(t, c.Tidewell("ls"), "outdated")
	awaitKept(c, files[1], 0)
}

func metricsOf(t *testing.T, c *harness.Cluster, n *dev.Node) string {
	req, err := http.NewRequestWithContext(c.Context(), http.MethodGet, "http://"+strings.TrimPrefix(n.API, "http://")+"/metrics", nil)
	require.NoError(t, err)
	req.Header.Set("Authorization", "Bearer "+c.Token)
	resp, err := harness.HTTP.Do(req)
	require.NoError(t, err)
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	require.NoError(t, err)
	return string(text)
}

// The app counts in its cache, so a lost key and an older value both show.
func TestAChangeOfKernelKeepsTheKeys(t *testing.T) {
	t.Parallel()
	t.Run("to one that cannot run the images", func(t *testing.T) { changeKernel(t, "98.1.0", false) })
	t.Run("to a patched one", func(t *testing.T) { changeKernel(t, "99.1.1", true) })
}

func changeKernel(t *testing.T, release string, keepsMemory bool) {
	t.Parallel()
	c := startUpdatable(t, "--renew-within", "10s")
	folder := harness.NodeApp(t, nil)
	for _, name := range []string{"sleeper", "hello"} {
		c.Deploy(name, folder)
		requireVisit(t, c, name, "", counters{1, 1, 1})
	}
	c.Sleep("sleeper")
	visits := 1
	visit := func() {
		var got counters
		c.GetPatiently(c.Live(), "hello", "/").JSON(t, &got)
		visits++
		require.Equal(t, [2]int{visits, visits}, [2]int{got.Cache, got.Database})
		if keepsMemory {
			require.Equal(t, counters{visits, visits, visits}, got)
		}
	}
	for _, n := range c.Nodes {
		c.Tidewell("prepare-reboot", n.Name)
		visit()
		n.Stop(c.Context())
		visit()
		harness.WriteFiles(t, systemOf(n), map[string]string{"kernel": release + "\n"})
		c.Restart(n)
		visit()
	}
	if keepsMemory {
		requireVisit(t, c, "sleeper", "image", counters{2, 2, 2})
		return
	}
	c.Eventually("the sleeper has images again, and says why it has booted", func() bool {
		status := c.Status("sleeper")
		return status.State == app.Asleep && status.Parts[app.Cache] == app.Asleep && strings.Contains(status.Details[app.Web].Note, "saved on kernel 99.1")
	})
	requireVisit(t, c, "sleeper", "image", counters{1, 2, 2})
}

func TestKeysThatWereSavedForARebootAreNotLoadedOnceTheCacheHasRun(t *testing.T) {
	t.Parallel()
	c := startUpdatableWith(t, harness.Options{Nodes: 1})
	n := c.Nodes[0]
	c.Deploy("hello", harness.NodeApp(t, nil))
	requireVisit(t, c, "hello", "", counters{1, 1, 1})
	c.Tidewell("prepare-reboot", n.Name)
	c.Restart(n)
	requireVisit(t, c, "hello", "image", counters{2, 2, 2})
	c.Sleep("hello")
	harness.WriteFiles(t, systemOf(n), map[string]string{"kernel": "98.1.0\n"})
	c.Restart(n)
	var got counters
	c.GetPatiently(n, "hello", "/").JSON(t, &got)
	require.Equal(t, [2]int{1, 3}, [2]int{got.Cache, got.Database})
}
