package capture_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/engine/capture/capturetest"
)

// It maps the library that it is given, and runs each line.
const startWatcher = `
import errno, mmap, os, subprocess, sys
view = mmap.mmap((file := open(sys.argv[1])).fileno(), 0, prot=mmap.PROT_READ)
def stat(pid): return open(f"/proc/{pid}/stat").read().rpartition(")")[2].split()
def spawn(): return subprocess.Popen(["sleep", "9999"])
def starts(): return [stat(pid)[19] for pid in ["self"] + [child.pid for child in children]]
def outcome(fd):
    try: return os.pread(fd, 9999, 0) and "read"
    except OSError as error: return errno.errorcode[error.errno]
children = []
print("ready")
for line in sys.stdin: print(eval(line))`

func bootWith(t *testing.T, library string) *capturetest.Part {
	path := filepath.Join(capturetest.Folder(t), library)
	require.NoError(t, os.WriteFile(path, []byte("a stand-in"), 0o644))
	return bootReady(t, "/usr/bin/python3", "-uc", startWatcher, path)
}

func TestProcessesKeepTheirStartTimesForJavaAndPsutil(t *testing.T) {
	t.Parallel()
	for _, library := range []string{"libjvm.so", "_psutil_linux.abi3.so"} {
		t.Run(library, func(t *testing.T) {
			t.Parallel()
			part := bootWith(t, library)
			for range 4 { // at first it is alone
				before := part.Ask("starts()")
				part.Cycle()
				require.Equal(t, before, part.Ask("starts()"))
				part.Ask("children.append(spawn())")
			}
		})
	}
}

func TestAStatFileWithAKeptStartTimeFollowsItsProcess(t *testing.T) {
	t.Parallel()
	part := bootWith(t, "libjvm.so")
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

func TestAnOpenFileOfAReapedProcessStillSaysThatItIsGone(t *testing.T) {
	t.Parallel()
	for _, library := range []string{"libjvm.so", "libplain.so"} {
		t.Run(library, func(t *testing.T) {
			t.Parallel()
			part := bootWith(t, library)
			part.Ask("children.extend([spawn(), spawn()])") // the builder will take the first one's pid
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
