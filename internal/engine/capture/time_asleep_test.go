package capture_test

import (
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/engine/capture/capturetest"
	"tidewell/internal/engine/stub"
	"tidewell/internal/engine/stub/stubtest"
	"tidewell/internal/known"
)

const month = 30 * 24 * time.Hour

// oversleep returns once the part has caught up with a sleep that seems longer by so much.
func oversleep(t *testing.T, part *capturetest.Part, extra time.Duration) {
	part.Sleep()
	opts := part.RestoreOptions()
	opts.Overslept, opts.CatchUpLimit = extra, time.Hour
	part.WakeWith(opts).AwaitCatchUp(t.Context())
}

func awaitRest(t *testing.T, part *capturetest.Part) { awaitState(t, part, "S") }

func awaitState(t *testing.T, part *capturetest.Part, letter string) {
	require.Eventually(t, func() bool {
		return !slices.ContainsFunc(describe(t, part, "status", `State:\s\w`), func(state string) bool { return state != "State:\t"+letter })
	}, time.Minute, time.Millisecond)
}

func TestClocksCountTheSleepAndNeverRunBack(t *testing.T) {
	t.Parallel()
	part := bootProbe(t, "clocks")
	read := func() (millis [2]int64) {
		_, err := fmt.Sscan(part.Ask(""), &millis[0], &millis[1])
		require.NoError(t, err)
		return millis
	}
	for _, extra := range []time.Duration{0, month, -month, 0} { // the third is a node whose wall clock is behind
		const asleep = 200 * time.Millisecond
		began, before := time.Now(), read()
		part.Sleep()
		time.Sleep(asleep) // the passing of time is what is tested
		opts := part.RestoreOptions()
		opts.Overslept = extra
		part.WakeWith(opts)
		for clock, after := range read() {
			require.GreaterOrEqual(t, after-before[clock], max(asleep+extra, 0).Milliseconds())
			require.LessOrEqual(t, after-before[clock], (time.Since(began)+max(extra, 0)).Milliseconds()+2)
		}
	}
}

func TestWaitsAndTimersEndWhenTheyAreDue(t *testing.T) {
	t.Parallel()
	all := strings.Fields("usleep sigtimedwait poll ppoll select pselect nanosleep sleep deadline futex alarm timer timerfd wall-timerfd")
	for _, last := range []time.Duration{25 * time.Minute, month} {
		part := capturetest.Boot(t, "/", append([]string{compile(t, "waits")}, all...)...)
		require.Equal(t, "ready", part.Line())
		awaitRest(t, part)
		for range 2 {
			oversleep(t, part, 25*time.Minute)
			require.Empty(t, part.Ask(""))
		}
		oversleep(t, part, last)
		require.ElementsMatch(t, all, strings.Fields(part.Ask("")))
	}
}

func TestTimersCountTheWaitBetweenARebuildAndItsResume(t *testing.T) {
	t.Parallel()
	const left = 2 * time.Second
	ways := strings.Fields("alarm timer timerfd select deadline")
	part := bootReady(t, append([]string{compile(t, "waits")}, ways...)...)
	awaitRest(t, part)
	part.Sleep()
	opts := part.RestoreOptions()
	opts.Overslept, opts.CatchUpLimit = time.Hour-left, time.Hour
	restored, err := part.Restore(stubtest.Start(t, stub.Options{}), opts)
	require.NoError(t, err)
	time.Sleep(left) // the passing of time is what is tested
	restored.Resume()
	restored.AwaitCatchUp(t.Context())
	require.ElementsMatch(t, ways, strings.Fields(part.Ask("")))
}

func TestAWaitKeepsItsRegistersThroughThawsAndSleeps(t *testing.T) {
	t.Parallel()
	ways := strings.Fields("inline-poll inline-nanosleep inline-clock inline-usleep inline-sigtimedwait")
	part := capturetest.Boot(t, "/", append([]string{compile(t, "waits")}, ways...)...)
	require.Equal(t, "ready", part.Line())
	awaitRest(t, part)
	for range 3 {
		require.Empty(t, part.Ask(""))
		for range 20 {
			part.Freeze().Thaw()
		}
		oversleep(t, part, 25*time.Minute)
	}
	require.ElementsMatch(t, ways, strings.Fields(part.Ask("")))
}

func TestWaitsThatHideTheirTimeLeftCountTheirTimeAwakeToo(t *testing.T) {
	t.Parallel()
	const awake = 2 * time.Second
	ways := strings.Fields("poll usleep sigtimedwait")
	// A thread that is moved as it falls asleep loses the scheduler's note of that time.
	self, err := procfs.Self()
	require.NoError(t, err)
	status, err := self.NewStatus()
	require.NoError(t, err)
	processor := int64(slices.Max(status.CpusAllowedList))
	part := bootReady(t, "/bin/sh", "-c", fmt.Sprint("exec taskset -c ", processor, " ", compile(t, "waits"), " ", strings.Join(ways, " ")))
	rest := func(span time.Duration) {
		awaitRest(t, part)
		time.Sleep(span) // the passing of time is what is tested
	}
	unseenBefore := unseenByScheduler(t, processor)
	rest(awake)
	part.Freeze().Thaw()
	rest(awake)
	oversleep(t, part, time.Hour-awake*3/2)
	ended := strings.Fields(part.Ask(""))
	require.Subset(t, ways, ended, "none may fail or end early")
	unseen := unseenByScheduler(t, processor) - unseenBefore
	t.Logf("the processor's clock missed %v", unseen)
	if unseen < awake/8 {
		require.ElementsMatch(t, ways, ended)
	}
	known.Race(t, "waits-end-late", func(t known.T) { require.ElementsMatch(t, ways, ended) })
	oversleep(t, part, unseen) // they may be only that much later
	require.ElementsMatch(t, ways, strings.Fields(part.Ask("")))
}

// unseenByScheduler returns a processor's time in interrupts, and that which a hypervisor has taken.
func unseenByScheduler(t *testing.T, processor int64) time.Duration {
	files, err := procfs.NewDefaultFS()
	require.NoError(t, err)
	stat, err := files.Stat()
	require.NoError(t, err)
	seconds := stat.CPU[processor]
	return time.Duration((seconds.Steal + seconds.IRQ + seconds.SoftIRQ) * float64(time.Second))
}

func TestWaitsThatHideTheirTimeLeftFallDueAfterTheWake(t *testing.T) {
	t.Parallel()
	ways := strings.Fields("poll usleep inline-usleep")
	for thaws := range 2 {
		part := bootReady(t, append([]string{compile(t, "waits")}, ways...)...)
		awaitRest(t, part)
		oversleep(t, part, time.Hour-time.Second)
		for range thaws * 20 {
			part.Freeze().Thaw()
		}
		require.Eventually(t, func() bool { return len(strings.Fields(part.Ask(""))) == len(ways) }, patience, tick)
		require.ElementsMatch(t, ways, strings.Fields(part.Ask("")))
	}
}

func TestChildrenRunTheirTimersBeforeTheirParents(t *testing.T) {
	t.Parallel()
	part := capturetest.Boot(t, "/", "/usr/bin/python3", "-uc", `
import os, time
order, note = os.pipe()
depth = 0
while depth < 3 and os.fork() == 0:
    depth += 1
if depth == 3:
    print("ready")
time.sleep(3600)
sum(range(depth * 10000))
os.write(note, b"%d" % depth)
if depth == 0:
    print(os.read(order, 9).decode())
input()`)
	require.Equal(t, "ready", part.Line())
	awaitRest(t, part)
	oversleep(t, part, month)
	require.Equal(t, "3210", part.Line())
}

func TestTimersThatComputeAreWaitedFor(t *testing.T) {
	t.Parallel()
	part := capturetest.Boot(t, "/", "/usr/bin/python3", "-uc", `
import threading, time
value = "stale"
def refresh():
    global value
    began = time.thread_time()
    while time.thread_time() - began < 0.08:
        sum(range(10000))
    value = "fresh"
threading.Timer(3600, refresh).start()
print("ready")
input()
print(value)
input()`)
	require.Equal(t, "ready", part.Line())
	awaitRest(t, part)
	oversleep(t, part, month)
	require.Equal(t, "fresh", part.Ask(""))
}

func TestThreadsThatTickOftenDoNotHoldUpAWake(t *testing.T) {
	t.Parallel()
	part := capturetest.Boot(t, "/", "/usr/bin/python3", "-uc", `
import os, threading, time
def tick(period):
    while True:
        time.sleep(period)
for period in [0.002] + [1e9] * 300:
    threading.Thread(target=tick, args=[period]).start()
print("ready")
input()
print(os.times().user < 0.15)
input()`)
	require.Equal(t, "ready", part.Line())
	oversleep(t, part, month)
	require.Equal(t, "True", part.Ask(""), "it was waited for until it had used up its CPU time")
}

func TestAChildThatNeverRestsHoldsUpNeitherItsParentNorTheWake(t *testing.T) {
	t.Parallel()
	part := capturetest.Boot(t, "/", "/bin/sh", "-c", "while :; do :; done & echo ready; read line; echo $line; wait")
	require.Equal(t, "ready", part.Line())
	oversleep(t, part, month)
	require.Equal(t, "awake", part.Ask("awake"))
}

func TestASleepMakesNoGoProgramCollectItsGarbage(t *testing.T) {
	t.Parallel()
	for _, flag := range []string{"-ldflags=-s -w", "-buildmode=pie", "-ldflags=-linkmode=external"} {
		program := capturetest.Folder(t) + "/collections"
		build := exec.Command("go", "build", flag, "-o", program, "./testdata/collections")
		build.Env = append(build.Environ(), "CGO_ENABLED=1")
		output, err := build.CombinedOutput()
		require.NoError(t, err, "%s", output)
		part := capturetest.Boot(t, "/", program)
		for _, more := range []string{"1", "0", "300"} { // Go's list of collections wraps at 256
			before := part.Ask(more)
			oversleep(t, part, month)
			require.Equal(t, before, part.Ask("0"), flag)
		}
	}
}

func TestWaitsThatTheKernelHasRestartedGoOnAfterASleep(t *testing.T) {
	t.Parallel()
	ways := strings.Fields("poll nanosleep sleep usleep futex inline-usleep inline-clock")
	for thaws := range 2 {
		part := bootReady(t, append([]string{compile(t, "waits")}, ways...)...)
		awaitRest(t, part)
		require.NoError(t, part.Init.Signal(unix.SIGSTOP))
		awaitState(t, part, "T")
		require.NoError(t, part.Init.Signal(unix.SIGCONT))
		awaitRest(t, part)
		for range thaws {
			part.Freeze().Thaw()
		}
		for range 3 {
			require.Empty(t, part.Ask(""))
			oversleep(t, part, 25*time.Minute)
		}
		require.ElementsMatch(t, ways, strings.Fields(part.Ask("")))
	}
}
