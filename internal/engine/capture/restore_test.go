package capture_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/engine/capture"
	"tidewell/internal/engine/capture/capturetest"
	"tidewell/internal/engine/image"
	"tidewell/internal/engine/stub"
	"tidewell/internal/engine/stub/stubtest"
)

const (
	patience = 30 * time.Second
	tick     = time.Millisecond
)

// failedRestore returns the error of a restore, which must leave no process behind.
func failedRestore(t *testing.T, part *capturetest.Part, opts capture.RestoreOptions) error {
	init := stubtest.Start(t, stub.Options{})
	_, err := part.Restore(init, opts)
	require.Error(t, err)
	<-init.Done()
	return err
}

func TestAChangedMappedFileMakesTheImageUnusable(t *testing.T) {
	t.Parallel()
	probe := buildProbe(t)
	part := capturetest.Boot(t, "/", probe, "clocks")
	require.Equal(t, "ready", part.Line())
	part.Sleep()

	// As on a machine that got its own copy.
	program, err := os.ReadFile(probe)
	require.NoError(t, err)
	replace := func(modified time.Time) {
		require.NoError(t, errors.Join(os.Remove(probe), os.WriteFile(probe, program, 0o755), os.Chtimes(probe, time.Time{}, modified)))
	}
	replace(time.Now().Add(time.Second))
	part.Wake()
	part.Sleep()

	program[len(program)-1]++
	replace(time.Now().Add(2 * time.Second))
	err = failedRestore(t, part, part.RestoreOptions())
	require.ErrorIs(t, err, image.ErrUnusable)
	require.ErrorContains(t, err, probe+" has changed")

	require.NoError(t, os.Remove(probe))
	require.ErrorIs(t, failedRestore(t, part, part.RestoreOptions()), image.ErrUnusable)
}

func TestPathsOpenWithTheTenantsRights(t *testing.T) {
	t.Parallel()
	probe := buildProbe(t)
	part := capturetest.Boot(t, "/", probe, "clocks")
	require.Equal(t, "ready", part.Line())
	part.Sleep()

	private := filepath.Join(filepath.Dir(probe), "private")
	require.NoError(t, errors.Join(os.Rename(probe, private), os.Chmod(private, 0o700), os.Symlink(private, probe)))
	require.ErrorIs(t, failedRestore(t, part, part.RestoreOptions()), unix.EACCES)

	require.NoError(t, errors.Join(os.Chmod(private, 0o755), os.Remove(probe), os.Symlink("/proc/self/root"+private, probe)))
	require.ErrorIs(t, failedRestore(t, part, part.RestoreOptions()), unix.ELOOP)
}

func TestNothingRunsBeforeResumeAndADiscardedImageIsStillGood(t *testing.T) {
	t.Parallel()
	dir := capturetest.Folder(t)
	part := capturetest.Boot(t, dir, "/bin/sh", "-c", "echo up; read line; echo $line >> log; echo done; read line")
	require.Equal(t, "up", part.Line())
	part.Sleep()
	part.Send("once")

	opts := part.RestoreOptions()
	refused := errors.New("the volume is not ours")
	opts.BeforeOpen = func(path string) error {
		if path == dir {
			return refused
		}
		return nil
	}
	require.ErrorIs(t, failedRestore(t, part, opts), refused)
	restored, err := part.Restore(stubtest.Start(t, stub.Options{}), part.RestoreOptions())
	require.NoError(t, err)
	restored.Discard()
	restored.Resume()
	require.NoFileExists(t, dir+"/log")

	part.Wake()
	require.Equal(t, "done", part.Line())
	part.Send("exit")
	<-part.Init.Done()
	require.Zero(t, part.Init.ExitCode())
}

// The filter denies all that only a rebuild needs.
func TestARestoredTreeStaysUnderItsFilterAndCannotReadTheKey(t *testing.T) {
	t.Parallel()
	part := capturetest.Boot(t, "/", "/bin/sh", "-c", `echo up; while read line; do eval "$line"; done`)
	require.Equal(t, "up", part.Line())
	part.Sleep()
	init := stubtest.Start(t, stub.Options{Seccomp: capturetest.Without(unix.SYS_CLONE3, unix.SYS_USERFAULTFD, unix.SYS_UNSHARE)})
	restored, err := part.Restore(init, part.RestoreOptions())
	require.NoError(t, err)
	restored.Resume()
	require.Contains(t, part.Ask("unshare true"), "not implemented")

	var key []byte
	for i := range 8 {
		key = append(key, byte(init.Key()>>(8*i)))
	}
	proc := fmt.Sprintf("/proc/%d/root/proc/2/", init.PID())
	workspace := describe(t, part, "maps", `.*tidewell-restore`)[0]
	text, err := os.ReadFile(proc + "map_files/" + strings.Fields(workspace)[0])
	require.NoError(t, err)
	require.NotContains(t, string(text), string(key))
	require.Equal(t, "0 1 2 3", part.Ask("echo $(ls /proc/self/fd)"))
}

func TestManyRestoresRunBesideOtherChildren(t *testing.T) {
	t.Parallel()
	probe := buildProbe(t)
	for i := range 12 {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			t.Parallel()
			part := capturetest.Boot(t, "/", probe, "settings")
			require.Equal(t, "ready", part.Line())
			want := part.Ask("")
			for range 10 {
				other := exec.Command("/bin/true")
				require.NoError(t, other.Start())
				part.Cycle()
				require.NoError(t, other.Wait())
				require.Equal(t, want, part.Ask(""))
			}
		})
	}
}

func TestAMissingStubIsNoFaultOfTheImage(t *testing.T) {
	t.Parallel()
	part := capturetest.Boot(t, "/", "/bin/cat")
	require.Equal(t, "before", part.Ask("before"))
	part.Sleep()

	refused := errors.New("no sandbox")
	_, err := capture.Restore(t.Context(), func() (*stub.Init, error) { return nil, refused }, part.RestoreOptions())
	require.Equal(t, refused, err)
	part.Wake()
	require.Equal(t, "after", part.Ask("after"))
}
