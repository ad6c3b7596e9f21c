package capture_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/engine/capture/capturetest"
	"tidewell/internal/engine/proc"
)

// The twin is never traced. It gets what Ctrl-Z and fg would give it.
func TestAWaitEndsAsItDoesAfterSIGSTOPAndSIGCONT(t *testing.T) {
	t.Parallel()
	program := compile(t, "stopped")
	survey := func(t *testing.T, part *capturetest.Part) { require.NoError(t, part.Survey(t.Context())) }
	sleep := func(_ *testing.T, part *capturetest.Part) { part.Cycle() }
	ignoredAtWake := func(t *testing.T, part *capturetest.Part) { cycleWithSignal(t, part, unix.SIGCHLD) }
	for name, c := range map[string]struct {
		call, pending int
		disturb       func(*testing.T, *capturetest.Part)
	}{
		"epoll_wait at a survey":                 {unix.SYS_EPOLL_WAIT, 0, survey},
		"epoll_wait at a sleep":                  {unix.SYS_EPOLL_WAIT, 0, sleep},
		"epoll_pwait at a wake's ignored signal": {unix.SYS_EPOLL_PWAIT, 0, ignoredAtWake},
		"epoll_pwait with a masked signal":       {unix.SYS_EPOLL_PWAIT, 1, survey},
		"ppoll with a masked signal":             {unix.SYS_PPOLL, 1, survey},
		"pselect with a masked signal":           {unix.SYS_PSELECT6, 1, survey},
		"sigsuspend with a masked signal":        {unix.SYS_RT_SIGSUSPEND, 1, survey},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var interrupted, handled [2]int // the twin's, then ours
			for i, disturb := range []func(*testing.T, *capturetest.Part){stopAndContinue, c.disturb} {
				part := bootReady(t, program, strings.Fields(name)[0])
				awaitMainCall(t, part, c.call)
				for range c.pending {
					require.NoError(t, part.Init.Signal(unix.SIGUSR1))
				}
				require.Equal(t, "interrupted 0, handled 0", part.Ask(""))
				disturb(t, part)
				count := func() bool {
					_, _ = fmt.Sscanf(part.Ask(""), "interrupted %d, handled %d", &interrupted[i], &handled[i])
					return interrupted[i]+handled[i] > 0
				}
				require.Eventually(t, count, patience, tick)
				awaitMainCall(t, part, c.call)
				count()
			}
			require.Equal(t, [2]int{c.pending, c.pending}, handled)
			require.LessOrEqual(t, interrupted[1], interrupted[0], "a wait without a timeout is repeated where the twin's fails")
		})
	}
}

func stopAndContinue(t *testing.T, part *capturetest.Part) { stopFor(t, part, 0) }

func stop(t *testing.T, part *capturetest.Part) {
	require.NoError(t, part.Init.Signal(unix.SIGSTOP))
	require.Eventually(t, func() bool {
		status, _ := proc.Read(part.Init.PID(), fmt.Sprintf("root/proc/%d/status", part.Init.MainPID()))
		return strings.Contains(status, "T (stopped)")
	}, patience, tick)
}

func stopFor(t *testing.T, part *capturetest.Part, span time.Duration) {
	stop(t, part)
	time.Sleep(span)
	require.NoError(t, part.Init.Signal(unix.SIGCONT))
}

// pauses hold a program for a second: by a sleep, or as plain Linux does.
var pauses = map[string]func(*testing.T, *capturetest.Part){
	"a sleep": func(t *testing.T, part *capturetest.Part) { oversleep(t, part, time.Second) },
	"SIGSTOP": func(t *testing.T, part *capturetest.Part) { stopFor(t, part, time.Second) },
}

func TestALoopMakesUpItsTicksAsItDoesAfterSIGSTOP(t *testing.T) {
	t.Parallel()
	for name, pause := range pauses {
		part := bootReady(t, "/usr/bin/python3", "-uc", `
import time
deadline, owed = time.monotonic(), 0
print("ready")
while owed < 90:
    deadline += 0.01
    left = deadline - time.monotonic()
    owed = owed + 1 if left < 0 else 0
    time.sleep(max(left, 0))
print("made up")
input()`)
		pause(t, part)
		require.Equal(t, "made up", part.Line(), name)
	}
}

// The answer arrives while the program is held, and before its timeout.
func TestATimeoutOvertakesAnAnswerAsItDoesAfterSIGSTOP(t *testing.T) {
	t.Parallel()
	part := bootReady(t, "/usr/bin/env", "node", "-e", `
process.stdin.on("data", () => console.log("answer"));
setTimeout(() => { setTimeout(() => console.log("timeout"), 2000); console.log("ready") }, 100)`)
	awaitRest(t, part)
	stop(t, part)
	part.Send("")
	stopFor(t, part, 2*time.Second)
	require.Equal(t, "timeout", part.Line())
}

func TestSIGSTOPCutsACopyBetweenFilesShortToo(t *testing.T) {
	t.Parallel()
	for _, call := range []string{"copy_file_range(source, target, size, 0, 0)", "sendfile(target, source, 0, size)"} {
		part := bootReady(t, "/usr/bin/python3", "-uc", `
import os
source, target, size = os.memfd_create(""), os.memfd_create(""), 32 << 20
os.write(source, bytes(size))
print("ready")
while os.`+call+` == size:
    os.lseek(target, 0, 0)
os.mkdir("/tmp/short")
input()`)
		require.Eventually(t, func() bool {
			stopAndContinue(t, part)
			return unix.Access(proc.Path(part.Init.PID(), "root/tmp/short"), unix.F_OK) == nil
		}, patience, tick)
	}
}

func TestASleepWakesATimedFutexWaitWithNoError(t *testing.T) {
	t.Parallel()
	part := bootReady(t, "/usr/bin/python3", "-uc", `
import ctypes
print("ready")
print(ctypes.CDLL(None).syscall(202, ctypes.byref(ctypes.c_int()), 0, 0, (ctypes.c_long * 2)(3600)))
input()`)
	awaitMainCall(t, part, unix.SYS_FUTEX)
	part.Cycle()
	require.Equal(t, "0", part.Line())
}
