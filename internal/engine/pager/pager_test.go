package pager_test

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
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
	megabyte      = 1 << 20
	heapMegabytes = 64
	heapPages     = heapMegabytes * megabyte / image.PageSize
)

func compile(t testing.TB, names ...string) string {
	program := filepath.Join(capturetest.Folder(t), names[0])
	args := []string{"-O1", "-Wall", "-Werror", "-pthread", "-o", program}
	for _, name := range names {
		args = append(args, "testdata/"+name+".c")
	}
	out, err := exec.Command("gcc", args...).CombinedOutput()
	require.NoError(t, err, "%s", out)
	return program
}

func wakeWith(t testing.TB, p *capturetest.Part, adjust func(*capture.RestoreOptions)) error {
	opts := p.RestoreOptions()
	adjust(&opts)
	restored, err := p.Restore(stubtest.Start(t, stub.Options{}), opts)
	if err == nil {
		restored.Resume()
	}
	return err
}

func eagerly(o *capture.RestoreOptions) { o.Eager = true }

// subject is testdata/heap.c.
type subject struct {
	*capturetest.Part
	t testing.TB
}

func boot(t testing.TB, argv ...string) *subject {
	s := &subject{capturetest.Boot(t, "/", argv...), t}
	require.Equal(t, "ready", s.Line())
	return s
}

func bootHeap(t testing.TB) *subject { return boot(t, compile(t, "heap"), strconv.Itoa(heapMegabytes)) }

func (s *subject) do(verb string, seed, count int) {
	require.Equal(s.t, "ok", s.Ask(fmt.Sprint(verb, " ", seed, " ", count)))
}

// files returns the sizes of the image's files, by path.
func (s *subject) files() map[string]int {
	entries, err := os.ReadDir(s.Dir)
	require.NoError(s.t, err)
	sizes := map[string]int{}
	for _, e := range entries {
		info, err := e.Info()
		require.NoError(s.t, err)
		sizes[filepath.Join(s.Dir, e.Name())] = int(info.Size())
	}
	return sizes
}

func TestAWakeReadsWhatIsTouchedAndASleepWritesWhatChanged(t *testing.T) {
	t.Parallel()
	s := bootHeap(t)
	s.Cycle()
	s.do("write", 1, 100)
	require.Less(t, s.Pager.Stats().BytesRead, int64(2*megabyte))

	require.Less(t, s.bytesOfSleep(), 2*megabyte)
	s.Wake()
	s.do("scan", 0, heapPages)
}

// bytesOfSleep sleeps, and returns the size of the new files.
func (s *subject) bytesOfSleep() (written int) {
	before := s.files()
	s.Sleep()
	for path, size := range s.files() {
		if _, old := before[path]; !old {
			written += size
		}
	}
	return written
}

func TestAPageThatIsWrittenToAndEndsAsItWasIsNotStoredAgain(t *testing.T) {
	t.Parallel()
	s := bootHeap(t)
	s.do("thin", 0, heapPages/4)
	s.Cycle()
	s.do("thin", 0, heapPages/4)
	require.Less(t, s.bytesOfSleep(), 2*megabyte)
	s.Wake()
	s.do("scan", 0, heapPages)
}

// cycleOffTheClock is Cycle for a wake whose lesson does not depend on how busy the machine is.
func (s *subject) cycleOffTheClock() {
	s.Sleep()
	restored, err := s.Restore(stubtest.Start(s.t, stub.Options{}), s.RestoreOptions())
	require.NoError(s.t, err)
	s.Pager.WatchForever()
	require.Eventually(s.t, s.Pager.TrialIsRead, time.Minute, time.Millisecond)
	restored.Resume()
}

func TestTheWorkingSetLearnsAndForgets(t *testing.T) {
	t.Parallel()
	const routePages, routeBytes = 400, 400 * image.PageSize
	s := bootHeap(t)
	s.cycleOffTheClock()
	s.do("fork", 1, routePages) // what a child touches, its parent brings along next time
	for range 3 {
		s.cycleOffTheClock()
		s.do("read", 1, routePages)
		require.Less(t, s.Pager.Stats().Faults, int64(routePages/10))
	}
	s.do("read", 2, routePages)
	s.cycleOffTheClock()
	require.Greater(t, s.Pager.Stats().WorkingSetBytes, int64(routeBytes*7/4))
	for range 12 {
		s.do("read", 1, routePages)
		s.cycleOffTheClock()
	}
	require.Less(t, s.Pager.Stats().WorkingSetBytes, int64(routeBytes*3/2))
	s.do("read", 1, routePages)
	require.Less(t, s.Pager.Stats().Faults, int64(routePages/10))

	s.do("scan", 0, heapPages)
	s.cycleOffTheClock()
	require.Less(t, s.Pager.Stats().WorkingSetBytes, int64(heapMegabytes*megabyte/6), "a scan is not a working set")
}

func TestAnEagerRestoreLeavesNothingToFault(t *testing.T) {
	t.Parallel()
	s := bootHeap(t)
	s.Sleep()
	require.NoError(t, wakeWith(t, s.Part, eagerly))
	before := s.Pager.Stats()
	s.do("scan", 0, heapPages)
	require.Equal(t, before.BytesRead, s.Pager.Stats().BytesRead)
}

// damageHeap flips a bit in the middle of the largest file, which is in the heap.
func (s *subject) damageHeap() {
	for path, size := range s.files() {
		if size > heapMegabytes*megabyte {
			b, err := os.ReadFile(path)
			require.NoError(s.t, err)
			b[size/2] ^= 4
			require.NoError(s.t, os.WriteFile(path, b, 0o600))
		}
	}
}

func TestADamagedPageKillsTheTreeBeforeItIsRead(t *testing.T) {
	t.Parallel()
	s := bootHeap(t)
	s.Sleep()
	s.damageHeap()
	require.ErrorIs(t, wakeWith(t, s.Part, eagerly), image.ErrUnusable)

	s.Wake()
	s.Send(fmt.Sprint("scan 0 ", heapPages))
	<-s.Init.Done()
	require.ErrorIs(t, s.Pager.Err(), image.ErrUnusable)
	require.Equal(t, 128+int(unix.SIGKILL), s.Init.ExitCode())
}

func TestADamagedPageComesFromTheOtherCopy(t *testing.T) {
	t.Parallel()
	s, standby := bootHeap(t), t.TempDir()
	s.Sleep()
	require.NoError(t, os.CopyFS(standby, os.DirFS(s.Dir)))
	s.damageHeap()
	require.NoError(t, wakeWith(t, s.Part, func(o *capture.RestoreOptions) {
		o.Image.FetchBlock = func(ctx context.Context, ref image.Ref, id image.BlockID) ([]byte, error) {
			return image.ReadBlock(ctx, standby, ref, id)
		}
	}))
	s.do("scan", 0, heapPages)
}

func TestADamagedPageIsAskedForAgainWhileTheStandbyIsOutOfReach(t *testing.T) {
	t.Parallel()
	for _, returns := range []bool{true, false} {
		s, standby := bootHeap(t), t.TempDir()
		s.Sleep()
		require.NoError(t, os.CopyFS(standby, os.DirFS(s.Dir)))
		s.damageHeap()
		var scans atomic.Bool
		var failed sync.Map // by block, how often
		require.NoError(t, wakeWith(t, s.Part, func(o *capture.RestoreOptions) {
			o.Image.FetchBlock = func(ctx context.Context, ref image.Ref, id image.BlockID) ([]byte, error) {
				count, _ := failed.LoadOrStore(id, new(atomic.Int32))
				if scans.Load() && (count.(*atomic.Int32).Add(1) <= 4 || !returns) {
					return nil, image.ErrUnanswered
				}
				return image.ReadBlock(ctx, standby, ref, id)
			}
		}))
		if scans.Store(true); returns {
			s.do("scan", 0, heapPages)
			continue
		}
		s.Send(fmt.Sprint("scan 0 ", heapPages))
		<-s.Init.Done()
		require.ErrorIs(t, s.Pager.Err(), image.ErrUnusable)
	}
}

const nodeFolderEnv = "TIDEWELL_TEST_NODE_FOLDER"

// The test starts itself as a node, and kills that while a restored process, or its fork, is faulting.
func TestATreeNeverReadsZerosWhenTheNodeIsKilled(t *testing.T) {
	if folder := os.Getenv(nodeFolderEnv); folder != "" {
		s := boot(t, flag.Arg(0), strconv.Itoa(heapMegabytes), filepath.Join(folder, "wrong"))
		s.Cycle()
		s.Send(fmt.Sprint(flag.Arg(1), " 1 ", 4*heapPages))
		for s.Pager.Stats().Faults < 200 {
			time.Sleep(time.Millisecond)
		}
		fmt.Println(s.Init.PID())
		select {}
	}
	t.Parallel()
	program := compile(t, "heap")
	for _, verb := range []string{"read", "fork"} {
		folder := capturetest.Folder(t)
		node := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$", program, verb)
		node.Env = append(os.Environ(), nodeFolderEnv+"="+folder, "TMPDIR="+folder)
		out, err := node.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, node.Start())
		line, _ := bufio.NewReader(out).ReadString('\n')
		stubPID, _ := strconv.Atoi(strings.TrimSpace(line))
		pidfd, err := unix.PidfdOpen(stubPID, 0)
		require.NoError(t, node.Process.Kill())
		require.Error(t, node.Wait())
		require.NoError(t, err, line)
		for exited := []unix.PollFd{{Fd: int32(pidfd), Events: unix.POLLIN}}; exited[0].Revents == 0; {
			_, _ = unix.Poll(exited, -1)
		}
		unix.Close(pidfd)
		require.NoDirExists(t, filepath.Join(folder, "wrong"))
	}
}

func TestForksLeaveNoDescriptorsBehind(t *testing.T) {
	t.Parallel()
	s := bootHeap(t)
	s.Cycle()
	for i := range 100 {
		s.do("fork", i, 2)
	}
	held, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", s.Init.PID()))
	require.NoError(t, err)
	require.Less(t, len(held), 50)
}

func TestWhatForksShareIsStoredOnce(t *testing.T) {
	t.Parallel()
	s := bootHeap(t)
	s.do("share", 0, 0)
	s.do("write", 1, 100)
	s.Cycle()
	stored := 0
	for _, size := range s.files() {
		stored += size
	}
	require.Less(t, stored, heapMegabytes*megabyte*11/10)
	s.do("scan", 0, heapPages)
}
