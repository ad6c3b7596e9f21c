package capture_test

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/engine/capture"
	"tidewell/internal/engine/capture/capturetest"
	"tidewell/internal/engine/proc"
	"tidewell/internal/engine/stub"
	"tidewell/internal/engine/stub/stubtest"
)

func bootReady(t *testing.T, argv ...string) *capturetest.Part {
	part := capturetest.Boot(t, "/", argv...)
	require.Equal(t, "ready", part.Line())
	return part
}

func awaitCall(t *testing.T, part *capturetest.Part, call int) {
	require.Eventually(t, func() bool { return hasThreadIn(part.Init.PID(), call) }, time.Minute, time.Millisecond)
}

func TestASignalAtTheWakeEndsTheCallOfTheMainThread(t *testing.T) {
	t.Parallel()
	program := compile(t, "calls")
	for kind, call := range map[string]int{
		"pause": unix.SYS_PAUSE, "read": unix.SYS_READ, "wait": unix.SYS_WAIT4, "poll": unix.SYS_POLL, "futex": unix.SYS_FUTEX,
		"suspend": unix.SYS_RT_SIGSUSPEND, "sleep": unix.SYS_CLOCK_NANOSLEEP, "epoll": unix.SYS_EPOLL_WAIT,
	} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			part := bootReady(t, program, "interrupted", kind)
			for range 3 {
				awaitMainCall(t, part, call)
				part.Cycle() // which must not end it
				cycleWithSignal(t, part, unix.SIGUSR1)
				require.Equal(t, "-1 EINTR, in main: 1", part.Line())
			}
		})
	}
}

func TestAnIgnoredSignalAtTheWakeEndsNoCall(t *testing.T) {
	t.Parallel()
	program := compile(t, "calls")
	for kind, call := range map[string]int{"poll": unix.SYS_POLL, "sleep": unix.SYS_CLOCK_NANOSLEEP, "epoll": unix.SYS_EPOLL_WAIT} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			part := bootReady(t, program, "interrupted", kind)
			awaitMainCall(t, part, call)
			cycleWithSignal(t, part, unix.SIGCHLD)
			if kind == "sleep" { // it goes on for its time left; the next wake fails it if the signal took its mark
				call = unix.SYS_RESTART_SYSCALL
			}
			awaitMainCall(t, part, call)
			part.Cycle()
			awaitMainCall(t, part, call)
			cycleWithSignal(t, part, unix.SIGUSR1)
			require.Equal(t, "-1 EINTR, in main: 1", part.Line(), "only the handler may end it")
		})
	}
}

func TestASignalThatACallBlocksWaitsForItsEnd(t *testing.T) {
	t.Parallel()
	part := bootReady(t, compile(t, "calls"), "masked")
	awaitMainCall(t, part, unix.SYS_EPOLL_PWAIT)
	cycleWithSignal(t, part, unix.SIGUSR1)
	awaitMainCall(t, part, unix.SYS_EPOLL_PWAIT)
	require.Equal(t, "1, handled early: 0", part.Ask(""))
}

func TestAThreadInACallWithItsOwnMaskCanBeUnwoundAfterAWake(t *testing.T) {
	t.Parallel()
	part := bootReady(t, compile(t, "calls"), "cancelled")
	awaitCall(t, part, unix.SYS_PPOLL)
	part.Cycle()
	awaitCall(t, part, unix.SYS_PPOLL)
	require.Equal(t, "unwound: 1", part.Ask(""))
}

func awaitMainCall(t *testing.T, part *capturetest.Part, call int) {
	require.Eventually(t, func() bool {
		text, _ := proc.Read(part.Init.PID(), fmt.Sprintf("root/proc/%d/syscall", part.Init.MainPID()))
		return strings.HasPrefix(text, fmt.Sprint(call, " "))
	}, time.Minute, time.Millisecond)
}

// cycleWithSignal sends the signal when the program is rebuilt and has yet to run.
func cycleWithSignal(t *testing.T, part *capturetest.Part, signal unix.Signal) {
	part.Sleep()
	restored, err := part.Restore(stubtest.Start(t, stub.Options{}), part.RestoreOptions())
	require.NoError(t, err)
	require.NoError(t, part.Init.Signal(signal))
	restored.Resume()
}

func TestTheClockNeverRunsBack(t *testing.T) {
	t.Parallel()
	program := compile(t, "calls")
	for _, kind := range []string{"fine", "coarse"} {
		part := bootReady(t, program, "clock_readers", kind)
		for range 12 {
			part.Cycle()
			require.Equal(t, "0 steps back", part.Ask(""))
		}
		part.Kill()
	}
}

func TestPeriodicTimersThatFallDueDuringASaveTickOnce(t *testing.T) {
	t.Parallel()
	program := compile(t, "calls")
	for range 3 {
		part := bootReady(t, program, "periodic")
		part.Cycle()
		require.Equal(t, "0 repeats", part.Ask(""))
	}
}

func TestAConnectPutsOffTheSave(t *testing.T) {
	t.Parallel()
	part := bootReady(t, compile(t, "calls"), "connecting")
	require.Eventually(t, func() bool {
		frozen := part.Freeze()
		defer frozen.Thaw()
		err := part.Save(frozen)
		return err != nil && strings.Contains(err.Error(), "making a TCP connection")
	}, time.Minute, time.Millisecond)
	awaitCall(t, part, unix.SYS_CONNECT)
	frozen := part.Freeze()
	require.ErrorIs(t, part.Save(frozen), capture.ErrBusy)
	frozen.Thaw()
	require.Equal(t, "connect gave 0", part.Ask(""))
	part.Cycle()
}

func TestAWakeGoesOnWhenOneOfItsProcessesIsKilledOrStopped(t *testing.T) {
	t.Parallel()
	part := bootReady(t, "/usr/bin/python3", "-uc", `
import os, signal, sys, threading
def fork():
    if (pid := os.fork()) == 0:
        for _ in range(20): threading.Thread(target=signal.pause).start()
        signal.pause()
    return pid
child = fork()
print("ready")
for _ in sys.stdin:
    print(child)
    _, status = os.waitpid(child, os.WUNTRACED)
    if os.WIFSTOPPED(status): os.kill(child, signal.SIGKILL), os.waitpid(child, 0)
    child = fork()
    print(os.WSTOPSIG(status) or os.WTERMSIG(status))`)
	for round := range 24 {
		child, err := strconv.Atoi(part.Ask(""))
		require.NoError(t, err)
		part.Sleep()
		restored, err := part.Restore(stubtest.Start(t, stub.Options{}), part.RestoreOptions())
		require.NoError(t, err)
		signal := []unix.Signal{unix.SIGKILL, unix.SIGSTOP}[round%2]
		kill := &stub.Table{}
		kill.Call(unix.SYS_KILL, child, signal)
		if round >= 2 {
			restored.Resume()
		}
		for range round / 2 { // each round trip takes a little longer into the wake
			require.NoError(t, part.Init.Run(&stub.Table{}))
		}
		require.NoError(t, part.Init.Run(kill))
		restored.Resume()
		require.Equal(t, strconv.Itoa(int(signal)), part.Line())
	}
}
