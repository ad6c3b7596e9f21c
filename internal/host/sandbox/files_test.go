package sandbox

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/damage/damagetest"
	"tidewell/internal/engine/kept"
)

func writeFiles(t *testing.T, dir, content string, names ...string) {
	for _, name := range names {
		path := filepath.Join(dir, name)
		require.NoError(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path+"~", []byte(content), 0o644), os.Rename(path+"~", path)))
	}
}

func TestTheCopyOfEtcHasWhatIsNeededAndOpenToAll(t *testing.T) {
	from := t.TempDir()
	to, err := os.OpenRoot(t.TempDir())
	require.NoError(t, err)
	defer to.Close()
	etc := etcCopy{from: from, to: to, patterns: neededInEtc, hidden: []string{from + "/php/node"}, copied: map[string]etcVersion{}}
	requireCopy := func(want map[string]string) {
		t.Helper()
		got := map[string]string{}
		require.NoError(t, errors.Join(etc.update(0), fs.WalkDir(to.FS(), ".", func(name string, _ fs.DirEntry, err error) error {
			if content, err := to.ReadFile(name); err == nil {
				got[name] = string(content)
			}
			return err
		})))
		require.Equal(t, want, got)
	}
	writeFiles(t, from, "1", "timezone", "ssl/certs/a", "php/a/ini", "npmrc", "ssl/private/key", "php/node/key", "php/secret", "perl/closed/a", "nginx/mime.types")
	require.NoError(t, errors.Join(os.Symlink("a", from+"/ssl/certs/link"), os.Chmod(from+"/php/secret", 0o640), os.Chmod(from+"/perl/closed", 0o750), os.Chmod(from+"/nginx", 0o700)))
	requireCopy(map[string]string{"timezone": "1", "ssl/certs/a": "1", "ssl/certs/link": "1", "php/a/ini": "1"})

	require.NoError(t, errors.Join(os.Chmod(from+"/timezone", 0o600), os.RemoveAll(from+"/php/a")))
	writeFiles(t, from, "2", "ssl/certs/a", "php/a", "services", "later")
	requireCopy(map[string]string{"ssl/certs/a": "2", "ssl/certs/link": "2", "php/a": "2", "services": "2"})
}

func TestOfOptOnlyInstalledRuntimesAreShown(t *testing.T) {
	opt, bin := t.TempDir(), t.TempDir()
	writeFiles(t, opt, "", "node/bin/node", "agent/token")
	require.NoError(t, errors.Join(os.Symlink(opt+"/node/bin/node", bin+"/node"), os.Symlink("/bin/sh", bin+"/sh"), os.Symlink(opt+"/agent/gone", bin+"/gone")))
	dirs, _, _ := runtimesIn(opt, bin)
	require.Equal(t, []string{opt + "/node"}, dirs)
}

func TestAFileIsNotReadAgainThroughANewOverlay(t *testing.T) {
	const path = "/usr/bin/env"
	empty, err := os.MkdirTemp("/dev/shm", "tidewell-test") // on another file system, which could change inode numbers
	require.NoError(t, err)
	defer os.Remove(empty)
	o, err := newOverlay("/usr", empty, readOnly)
	require.NoError(t, err)
	defer o.close()
	var plain, covered unix.Stat_t
	require.NoError(t, errors.Join(unix.Stat(path, &plain), unix.Stat(fmt.Sprintf("/proc/self/fd/%d/bin/env", o.mount), &covered)))
	require.Equal(t, plain.Ino, covered.Ino, "JavaScript cannot tell numbers apart whose top bits are set")
	want := kept.DigestOf(path, &plain)
	got, known := kept.KnownDigest(&covered)
	require.True(t, known)
	require.Equal(t, want, got)
}

func TestAShortageOfDescriptorsLeavesNoViewWithoutTheSystem(t *testing.T) {
	box, _ := appCell(t)
	whole := len(box.files.current().overlays)
	for left := range 16 {
		v, err := box.factory.newView()
		require.NoError(t, err)
		end := damagetest.LeaveDescriptors(t, left)
		err = box.factory.furnish(v, "")
		end()
		if err == nil {
			require.Len(t, v.overlays, whole, "with %d descriptors", left)
		}
		v.close()
	}
}

func TestAShortageOfDescriptorsTakesNothingFromEtcOrOpt(t *testing.T) {
	from := t.TempDir()
	writeFiles(t, from, "kept", "java-17")
	to, err := os.OpenRoot(t.TempDir())
	require.NoError(t, err)
	defer to.Close()
	etc := &etcCopy{from: from, to: to, patterns: []string{"java-*"}, copied: map[string]etcVersion{}}
	require.NoError(t, etc.update(0))
	end := damagetest.LeaveDescriptors(t, 0)
	etcErr := etc.update(0)
	_, _, optErr := findInOpt(nil)
	end()
	require.ErrorIs(t, etcErr, unix.EMFILE)
	require.ErrorIs(t, optErr, unix.EMFILE)
	require.Contains(t, etc.copied, "java-17")
}
