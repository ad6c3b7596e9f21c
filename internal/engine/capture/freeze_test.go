package capture_test

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/engine/capture"
	"tidewell/internal/engine/capture/capturetest"
	"tidewell/internal/engine/proc"
	"tidewell/internal/engine/stub"
)

func TestForksExitsAndSignalsDuringTheFreeze(t *testing.T) {
	t.Parallel()
	part := bootProbe(t, "churn")
	for range 40 {
		for range 5 {
			part.Freeze().Thaw()
		}
		part.Cycle()
		require.Equal(t, "damage 0", part.Ask(""))
	}
}

func TestAnExecBesideStoppedThreadsDoesNotHangTheFreeze(t *testing.T) {
	t.Parallel()
	part := bootReady(t, compile(t, "calls"), "execs", "first")
	for i := range 100 {
		ended := make(chan error, 1)
		go func() {
			frozen, err := capture.Freeze(t.Context(), part.Init, nil)
			if err == nil {
				frozen.Thaw()
			}
			ended <- err
		}()
		select {
		case err := <-ended:
			require.True(t, err == nil || errors.Is(err, capture.ErrBusy), err)
		case <-time.After(patience):
			require.FailNow(t, "the freeze hangs")
		}
		time.Sleep(time.Duration(i%5) * time.Millisecond) // to meet each moment of its life
	}
}

func TestAnExecDuringTheThawDoesNotKillItsProcess(t *testing.T) {
	t.Parallel()
	part := bootReady(t, compile(t, "calls"), "execs_at_line")
	for range 40 {
		frozen := part.Freeze()
		part.Send("")
		frozen.Thaw()
		require.Equal(t, "ready", part.Line())
	}
}

func TestAFreezeThatCannotFinishIsAbandoned(t *testing.T) {
	t.Parallel()
	part := bootProbe(t, "stuck")
	_, err := capture.Freeze(t.Context(), part.Init, nil)
	require.ErrorIs(t, err, capture.ErrBusy)
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = capture.Freeze(cancelled, part.Init, nil)
	require.ErrorIs(t, err, context.Canceled)

	require.Equal(t, "ready", part.Ask("let the parent go"))
	part.Cycle()
	require.Equal(t, "alive", part.Ask("alive"))
}

func TestUnsupportedStateIsNamedAndUnharmed(t *testing.T) {
	t.Parallel()
	for mode, want := range map[string]string{
		"own_filter":      "a seccomp filter of its own",
		"stopped_child":   "a stop by a signal",
		"reserved_memory": "reserved address 0x4d8000000000",
		"own_folder":      "a thread with its own descriptors or working folder",
		"no_leader":       "main thread has exited",
	} {
		t.Run(mode, func(t *testing.T) {
			t.Parallel()
			part := bootProbe(t, mode)
			var refusal *capture.Unsupported
			require.Eventually(t, func() bool { // no_leader says "ready" while its main thread is exiting
				frozen, err := capture.Freeze(t.Context(), part.Init, nil)
				if err == nil {
					err = part.Save(frozen)
					frozen.Thaw()
				}
				return errors.As(err, &refusal)
			}, patience, tick)
			require.Contains(t, refusal.What, want)
			if frozen, err := part.Usage.Freeze(t.Context()); err == nil {
				_ = frozen.Survey(t.Context(), capture.OfRequests) // it may or may not mind
				frozen.Thaw()
			}
			require.Equal(t, "alive", part.Ask("alive"))
		})
	}
}

func TestAThawAtAnyMomentOfASaveLosesNothing(t *testing.T) {
	t.Parallel()
	part := bootNode(t, 16)
	digest := part.Ask("digest")
	for round := range 20 {
		frozen := part.Freeze()
		saved := make(chan error)
		go func() { saved <- part.Save(frozen) }()
		for range round * 4 { // each round trip takes a little longer into the save
			require.NoError(t, part.Init.Run(&stub.Table{}))
		}
		frozen.Thaw()
		require.Equal(t, "collected", part.Ask("gc"))
		if err := <-saved; err != nil {
			require.ErrorIs(t, err, capture.ErrThawed)
		}
		require.ErrorIs(t, part.Save(frozen), capture.ErrThawed)
		if round%5 == 0 {
			part.Cycle()
		}
	}
	part.Cycle()
	require.Equal(t, digest, part.Ask("digest"))
}

func TestAFrozenTreeCanBeKilled(t *testing.T) {
	t.Parallel()
	part := capturetest.Boot(t, "/", "/bin/sh", "-c", "sleep 1000 & echo up; wait")
	require.Equal(t, "up", part.Line())
	frozen, init := part.Freeze(), part.Init
	require.Len(t, frozen.PIDs(), 2)
	part.Kill()
	require.Error(t, part.Save(frozen))
	frozen.Thaw()
	_, err := capture.Freeze(t.Context(), init, nil)
	require.ErrorIs(t, err, stub.ErrGone)
}

func TestAKilledFrozenTreeNeverRunsAgain(t *testing.T) {
	t.Parallel()
	for range 30 {
		dir := capturetest.Folder(t)
		part := capturetest.Boot(t, dir, "/bin/sh", "-c", "echo up; read line; : > ran")
		require.Equal(t, "up", part.Line())
		frozen := part.Freeze()
		part.Send("")
		part.Init.Kill()
		frozen.Thaw()
		part.Kill()
		require.NoFileExists(t, dir+"/ran")
	}
}

func TestAFreezeFailsNoCallWheneverItIsGivenUp(t *testing.T) {
	t.Parallel()
	part := bootProbe(t, "fragile_waits")
	for allowed := range 300 {
		ctx, cancel := context.WithTimeout(t.Context(), time.Duration(allowed)*10*time.Microsecond)
		if frozen, err := part.Usage.Freeze(ctx); err == nil {
			frozen.Thaw()
		}
		cancel()
	}
	require.Equal(t, "0", part.Ask("returns"))
}

func TestAFreezeThatIsGivenUpFailsNoCallOfAThreadThatStayedBlocked(t *testing.T) {
	t.Parallel()
	part := bootReady(t, "/usr/bin/python3", "-uc", `
import ctypes, os, socket, struct
(near, far), (_, pipe) = socket.socketpair(), os.pipe()
near.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("qq", 0, 1000))
print("ready")
print(pipe)
input()
ctypes.CDLL(None, use_errno=True).splice(near.fileno(), None, pipe, None, 1, 0)
print(os.strerror(ctypes.get_errno()))
print(input())`)
	pipe, err := unix.Open(proc.Path(part.Init.PID(), fmt.Sprint("root/proc/", part.Init.MainPID(), "/fd/", part.Line())), unix.O_WRONLY|unix.O_CLOEXEC, 0)
	require.NoError(t, err)
	defer unix.Close(pipe)
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	defer unix.Close(pair[0])
	defer unix.Close(pair[1])
	holder := make(chan int)
	go func() { // it has the pipe's lock, for which no signal ends the wait
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		holder <- unix.Gettid()
		_, _ = unix.Splice(pair[0], nil, pipe, nil, 1, 0)
	}()
	tid := <-holder
	require.Eventually(t, func() bool {
		call, _ := proc.Read(tid, "syscall")
		return strings.HasPrefix(call, fmt.Sprint(unix.SYS_SPLICE, " "))
	}, patience, tick)
	part.Send("")
	awaitMainCall(t, part, unix.SYS_SPLICE)
	if frozen, err := capture.Freeze(t.Context(), part.Init, nil); err == nil {
		frozen.Thaw()
	}
	require.NoError(t, unix.Shutdown(pair[1], unix.SHUT_WR))
	require.Equal(t, "Resource temporarily unavailable", part.Line())
	part.Freeze().Thaw()
	require.Equal(t, "alive", part.Ask("alive"))
}

func TestARequestToStopThatAnExecLosesIsMadeAgain(t *testing.T) {
	t.Parallel()
	part := bootReady(t, compile(t, "calls"), "execs", "first")
	for i := range 100 {
		part.Freeze().Thaw()
		time.Sleep(time.Duration(i%5) * time.Millisecond) // to meet each moment of its life
	}
}
