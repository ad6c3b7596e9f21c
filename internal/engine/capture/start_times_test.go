package capture_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/engine/capture/capturetest"
)

// It runs each line.
const startWatcher = `
import errno, os, subprocess, sys, threading
def stat(pid): return open(f"/proc/{pid}/stat").read().rpartition(")")[2].split()
def spawn(): return subprocess.Popen(["sleep", "9999"])
def starts(): return [stat(pid)[19] for pid in ["self"] + [child.pid for child in children] + [way + tid for way in ("self/task/", "") for tid in sorted(os.listdir("/proc/self/task"))]]
def covers(): return [line.split()[4] for line in open("/proc/self/mountinfo") if "tidewell-stat" in line]
def outcome(fd):
    try: return os.pread(fd, 9999, 0) and "read"
    except OSError as error: return errno.errorcode[error.errno]
children, done = [], threading.Event()
print("ready")
for line in sys.stdin: print(eval(line))`

func bootWatcher(t *testing.T) *capturetest.Part {
	return bootReady(t, "/usr/bin/python3", "-uc", startWatcher)
}

func TestStartTimesThatWereReadAreKept(t *testing.T) {
	t.Parallel()
	part := bootWatcher(t)
	for range 4 { // at first it is alone
		before := part.Ask("starts()")
		part.Cycle()
		part.Cycle() // with no read in between
		require.Equal(t, before, part.Ask("starts()"))
		part.Ask("children.append(spawn()), threading.Thread(target=done.wait).start()")
	}
	part.Ask("done.set(), [thread.join() for thread in threading.enumerate()[1:]]")
	part.Cycle()
	require.Equal(t, "1", part.Ask(`sum("task" in path for path in covers())`), "the others have ended")
}

func TestProcessorTimesThatWereReadGoOn(t *testing.T) {
	t.Parallel()
	part := bootWatcher(t)
	part.Ask(`(used := lambda: [int(ticks) for task in ["self", "thread-self"] for ticks in stat(task)[11:15]]) and 0`)
	part.Ask(`(work := "import os\nbegan = os.times()\nwhile os.times().user < began.user + 0.2: sum(range(9999))") and 0`)
	for range 2 {
		part.Ask(`exec(work), subprocess.run([sys.executable, "-c", work]), (before := used())`)
		part.Cycle()
		part.Cycle() // with no read in between
		require.Equal(t, "True", part.Ask(`all(now >= then for now, then in zip(used(), before))`))
		require.Equal(t, "True", part.Ask(`used()[2] == before[2]`), "no child has ended since")
	}
	require.Equal(t, "True", part.Ask(`min(used()[::2]) >= 35`), "each waking time adds to those before")
}

func TestOnlyStatFilesThatWereOpenedAreCovered(t *testing.T) {
	t.Parallel()
	part := bootWatcher(t)
	part.Ask("children.extend([spawn(), spawn()])")
	part.Cycle()
	require.Equal(t, "[]", part.Ask("covers()"))
	pid := part.Ask("stat(pid := children[1].pid) and pid")
	part.Cycle()
	require.Equal(t, "['/proc/"+pid+"/stat']", part.Ask("covers()"))
}

func TestAStatFileWithAKeptStartTimeFollowsItsProcess(t *testing.T) {
	t.Parallel()
	part := bootWatcher(t)
	part.Ask("children.append(spawn())")
	part.Cycle()
	require.Equal(t, "True", part.Ask(`(held := open("/proc/self/stat", "rb", 0)).read(1) == str(os.getpid()).encode()[:1]`))
	part.Cycle()
	require.Equal(t, "True", part.Ask(`os.pread(held.fileno(), 999, 0).split()[21].decode() == stat("self")[19]`))
	require.Equal(t, "True", part.Ask(`int(stat(pid := children[0].pid)[1]) == os.getpid()`))
	require.Equal(t, "Z", part.Ask(`children[0].kill() or os.waitid(os.P_PID, pid, os.WEXITED | os.WNOWAIT) and stat(pid)[0]`))
	part.Cycle()
	require.Equal(t, "Z", part.Ask(`stat(pid)[0]`))
	require.Equal(t, "False", part.Ask(`children[0].wait() and os.path.exists(f"/proc/{pid}/stat")`))
	part.Cycle()
}

func TestEachKindOfOpenFileOfAReapedProcessReadsAsBeforeTheSleep(t *testing.T) {
	t.Parallel()
	part := bootWatcher(t)
	part.Ask("children.extend([spawn(), spawn(), spawn()])") // the builder will take the first one's pid
	part.Cycle()
	part.Ask(`(names := "cmdline environ maps smaps smaps_rollup comm io limits cgroup schedstat oom_score oom_score_adj".split())`)
	part.Ask(`(held := [os.open(f"/proc/{child.pid}/{name}", os.O_RDONLY) for name in names for child in children[1:]])`)
	part.Ask(`[child.kill() or child.wait() for child in children[:2]]`)
	before := part.Ask(`[outcome(fd) for fd in held]`)
	for range 2 {
		part.Cycle()
		require.Equal(t, before, part.Ask(`[outcome(fd) for fd in held]`))
	}
}

func TestAnOpenFileOfAReapedProcessStillSaysThatItIsGone(t *testing.T) {
	t.Parallel()
	for name, first := range map[string]string{"covered": "starts()", "plain": "0"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			part := bootWatcher(t)
			part.Ask("children.extend([spawn(), spawn()]), " + first) // the builder will take the first one's pid
			part.Cycle()
			part.Ask(`(held := [os.open(f"/proc/{pid}/{name}", os.O_RDONLY) for name in ["stat", "status"] for pid in [children[1].pid, "self"]])`)
			part.Ask(`[os.read(fd, 9999) for fd in held[::2]], [child.kill() or child.wait() for child in children]`)
			for range 3 {
				require.Equal(t, "['ESRCH', 'read', 'ESRCH', 'read']", part.Ask(`[outcome(fd) for fd in held]`))
				part.Cycle()
			}
		})
	}
}
