package host

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/host/sandbox/sandboxtest"
)

func sharedFolder(t *testing.T) string {
	dir, err := os.MkdirTemp("/var/tmp", "tidewell-test")
	require.NoError(t, errors.Join(err, os.Chmod(dir, 0o777)))
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(dir)) })
	return dir
}

func puppetCopy(t *testing.T) string {
	bundle := sharedFolder(t)
	require.NoError(t, os.CopyFS(bundle, os.DirFS("testdata/puppet")))
	return bundle
}

func replaceFile(t *testing.T, path, content string) {
	require.NoError(t, errors.Join(os.WriteFile(path+".new", []byte(content), 0o644), os.Rename(path+".new", path)))
}

func TestLocksOnReadOnlyFilesHoldWithinAStackOnly(t *testing.T) {
	t.Parallel()
	shared := sharedFolder(t)
	h, puppet := newHost(t, Options{SharedDirs: []string{shared}}), puppetCopy(t)
	for bundle, paths := range map[string][]string{
		puppet: {"/", "/dev/null", "/usr/bin/env", "/app", "/app/server.js", shared},
		imageWith(t, "/bin/sh", "/usr/bin/flock", "/usr/bin/sleep"): {"/usr", "/usr/bin/sleep"},
	} {
		holder, other := newStack(t, h, bundle).withDatabase(), newStack(t, h, bundle).withDatabase()
		isImage := bundle != puppet
		holder.spec.Release.OwnRoot, other.spec.Release.OwnRoot = isImage, isImage
		require.Empty(t, holder.hold("flock "+strings.Join(paths, " flock ")+" sh -c 'echo; sleep 1000'"))
		for _, path := range paths {
			other.mustRun("flock -n " + path + " sleep 0")
			status, _ := holder.run("flock -n -E 7 " + path + " sleep 0")
			require.Equal(t, 7, status, path)
		}
	}
}

func TestUpdatedAndMendedFilesAreSeen(t *testing.T) {
	t.Parallel()
	for _, users := range []int{1, 2} {
		t.Run(fmt.Sprint("by the release's user ", users), func(t *testing.T) { testUpdatedAndMendedFilesAreSeen(t, users) })
	}
}

func testUpdatedAndMendedFilesAreSeen(t *testing.T, users int) {
	t.Parallel()
	shared, bundle := sharedFolder(t), puppetCopy(t)
	for _, path := range []string{shared + "/read", shared + "/held", bundle + "/read", bundle + "/held"} {
		replaceFile(t, path, "old")
	}
	h := newHost(t, Options{SharedDirs: []string{shared}})
	var s *testStack
	for range users {
		s = newStack(t, h, bundle).withDatabase()
		s.eval("0")
	}
	look := func(dir string) string {
		return s.eval(fmt.Sprintf(`require("fs").readFileSync("%s/read") + " " + require("fs").existsSync("%[1]s/added")`, dir))
	}
	isOutdated := func() bool {
		return slices.ContainsFunc(app.Parts, func(name app.Part) bool { return s.host.Needs(s.spec.ID, s.spec.Sealed, s.spec.Release)[name].Outdated })
	}
	s.eval(`require("fs").openSync("/app/held") + require("fs").openSync("` + shared + `/held")`)
	for dir, seenAt := range map[string]string{shared: shared, bundle: "/app"} {
		require.Equal(t, "old false", look(seenAt))
		replaceFile(t, dir+"/read", "new")
		replaceFile(t, dir+"/added", "new")
	}
	eventually(t, "the app sees the update", func() bool { return look(shared) == "new true" })
	s.host.Mended(s.spec.Release.Bundle)
	require.Equal(t, "new true", look("/app"))
	require.False(t, isOutdated())

	replaceFile(t, shared+"/held", "new")
	replaceFile(t, bundle+"/held", "new")
	require.Equal(t, "newnew", s.mustRun("cat /app/held "+shared+"/held"))
	require.True(t, isOutdated())

	require.NoError(t, s.RenewApp(s.context()))
	require.Equal(t, "new", s.eval(`require("fs").readFileSync(require("fs").openSync("`+shared+`/held"), "utf8")`))
	require.False(t, s.host.Needs(s.spec.ID, s.spec.Sealed, s.spec.Release)[app.Web].Outdated, "it shares its predecessor's view, but none of its old files")
}

func TestWatchesOnReadOnlyFilesSurviveASleep(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.eval(`globalThis.watches = ["/app", "/app/server.js", "/usr/bin/env"].map(path => require("fs").watch(path)); 0`)
	s.sleep()
	require.Equal(t, "3", s.eval("watches.length"))
}

func TestOfEtcAppsSeeOnlyWhatRuntimesNeedAndWhatIsShared(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{SharedDirs: []string{"/etc/login.defs"}})
	s.mustRun("cat /etc/login.defs /etc/ssl/certs/ca-certificates.crt /etc/ld.so.cache /etc/os-release >/dev/null && awk 1 /etc/hosts")
	for _, path := range []string{"/etc/apt", "/etc/default", "/etc/profile"} {
		_, err := os.Stat(path)
		require.NoError(t, err)
		s.mustRun("! test -e " + path)
	}
}

func TestAReplacedFileStaysOpenAcrossASleep(t *testing.T) {
	t.Parallel()
	shared := sharedFolder(t)
	replaceFile(t, shared+"/held", "old")
	s := puppetStack(t, Options{SharedDirs: []string{shared}})
	s.eval(`globalThis.held = require("fs").openSync("` + shared + `/held")`)
	replaceFile(t, shared+"/held", "new")
	s.sleep()
	require.Equal(t, "old,new", s.eval(`[held, "`+shared+`/held"].map(file => require("fs").readFileSync(file)).join()`))
}

func TestAnAppStopsCleanlyOverAnOpenFileThatWasRenamed(t *testing.T) {
	t.Parallel()
	for _, renamed := range []string{"/shared/folder/file", "/shared/folder", "/shared"} {
		t.Run(filepath.Base(renamed), func(t *testing.T) {
			t.Parallel()
			outer := sharedFolder(t)
			held := outer + "/shared/folder/file"
			require.NoError(t, os.MkdirAll(filepath.Dir(held), 0o755))
			replaceFile(t, held, "old")
			s := puppetStack(t, Options{SharedDirs: []string{outer + "/shared"}})
			s.eval(`require("fs").openSync("` + held + `")`)
			require.NoError(t, errors.Join(os.Rename(outer+renamed, outer+renamed+".old"), os.MkdirAll(filepath.Dir(held), 0o755)))
			replaceFile(t, held, "new")
			require.Contains(t, s.seal().Parts[app.Web].Note, "lives on under another name")
		})
	}
}

func TestACommandSeesAFolderThatWasReplacedUnderTheApp(t *testing.T) {
	t.Parallel()
	shared := sharedFolder(t)
	work := shared + "/work"
	require.NoError(t, os.Mkdir(work, 0o755))
	s := puppetStack(t, Options{SharedDirs: []string{shared}})
	s.eval(`process.chdir("` + work + `"); 0`)
	require.NoError(t, errors.Join(os.Remove(work), os.Mkdir(work, 0o755)))
	replaceFile(t, work+"/file", "new")
	require.Equal(t, "new", s.mustRun("cat "+work+"/file"))
}

func TestAnAppStopsCleanlyOverAReplacedFileThatCannotBeKept(t *testing.T) {
	t.Parallel()
	shared := sharedFolder(t)
	large := shared + "/large"
	replaceFile(t, large, "old")
	require.NoError(t, os.Truncate(large, 513<<20))
	s := puppetStack(t, Options{SharedDirs: []string{shared}})
	mapper := `open F, "` + large + `"; syscall 9, 0, 4096, 1, 2, fileno F, 0; close F; open F, ">/tmp/mapped"; sleep` // 9 is mmap
	s.eval(fmt.Sprintf(`require("child_process").spawn("perl", ["-e", %q]); 0`, mapper))
	eventually(t, "the file is mapped", func() bool { return s.eval(`require("fs").existsSync("/tmp/mapped")`) == "true" })
	replaceFile(t, large, "new")
	require.Contains(t, s.seal().Parts[app.Web].Note, "has been replaced and cannot be kept")
}

func TestAnAppOutlivesTheRuntimeThatItStartedFrom(t *testing.T) {
	t.Parallel()
	if !sandboxtest.HasOwnFolders(t, "/opt", "/usr/local/sbin") {
		return
	}
	program, err := os.ReadFile("/bin/sh")
	require.NoError(t, err)
	install := func(dir string) {
		require.NoError(t, errors.Join(os.Mkdir(dir, 0o755), os.WriteFile(dir+"/sh", program, 0o755), os.WriteFile(dir+"/name", []byte(dir), 0o644),
			os.Symlink(dir, "/opt/next"), os.Rename("/opt/next", "/opt/t")))
	}
	install("/opt/t-1")
	require.NoError(t, os.Symlink("/opt/t/sh", "/usr/local/sbin/t"))
	s := puppetStack(t, Options{})
	s.eval(`globalThis.child = require("child_process").spawn("/usr/local/sbin/t", ["-c", "read line"]); 0`)
	look := func() string {
		return s.eval(`require("fs").readFileSync("/opt/t/name") + " " + require("fs").existsSync("/proc/" + child.pid + "/exe")`)
	}
	require.Equal(t, "/opt/t-1 true", look())

	install("/opt/t-2")
	eventually(t, "the running app follows the link", func() bool { return look() == "/opt/t-2 true" })
	s.sleep()
	require.Equal(t, "/opt/t-2 true", look())

	s.seal()
	install("/opt/t-3")
	require.NoError(t, os.RemoveAll("/opt/t-1"))
	s.restart()
	require.Equal(t, "/opt/t-3 true", look())
}

func TestReadOnlyFilesKeepTheirNumbersThroughASleep(t *testing.T) {
	t.Parallel()
	shared, bundle := sharedFolder(t), puppetCopy(t)
	replaceFile(t, shared+"/file", "old")
	h := newHost(t, Options{SharedDirs: []string{shared}})
	numbers := `["/app", "/app/server.js", "/usr", process.execPath, "` + shared + `"].map(path => require("fs").statSync(path)).map(s => s.dev + ":" + s.ino).join()`
	read := `require("fs").readFileSync("` + shared + `/file") + ""`
	first, second := newStack(t, h, bundle).withDatabase(), newStack(t, h, bundle).withDatabase()
	before := map[*testStack]string{first: first.eval(numbers), second: second.eval(numbers)}
	require.Equal(t, "old", first.eval(read))
	first.sleep()
	second.sleep()
	replaceFile(t, shared+"/file", "new")
	for _, s := range []*testStack{second, first} { // each could get the numbers that the other has let go
		require.Equal(t, before[s], s.eval(numbers))
		require.Equal(t, FromImage, s.Parts()[app.Web].Origin)
		require.Equal(t, "new", s.eval(read))
	}
}
