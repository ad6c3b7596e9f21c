package capture_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/engine/capture"
	"tidewell/internal/engine/capture/capturetest"
)

func requireRefusal(t *testing.T, part *capturetest.Part) {
	require.Eventually(t, func() bool { return capture.WaitsInTransfer(part.Init) }, patience, tick)
	_, err := capture.Freeze(t.Context(), part.Init, part.Pager)
	require.ErrorIs(t, err, capture.ErrInTransfer)
}

// freezeBackToBack lets the thread settle neither before a try nor after it. Each gives up soon, as a refusal takes 200 ms.
func freezeBackToBack(t *testing.T, part *capturetest.Part, tries int) {
	for range tries {
		ctx, cancel := context.WithTimeoutCause(t.Context(), time.Millisecond, capture.ErrInTransfer)
		frozen, err := capture.Freeze(ctx, part.Init, part.Pager)
		if cancel(); err == nil {
			frozen.Thaw()
		} else {
			require.ErrorIs(t, err, capture.ErrBusy)
		}
	}
}

func TestNoThreadIsStoppedInsideATransfer(t *testing.T) {
	t.Parallel()
	program := compile(t, "calls")
	for _, call := range []string{"write", "writev", "write-closed", "send", "sendmsg", "sendmmsg", "sendfile", "recv", "recvmsg", "recvmmsg"} {
		t.Run(call, func(t *testing.T) {
			t.Parallel()
			part := bootReady(t, program, "transfer", call)
			for i := range 6 {
				if call == "write" {
					freezeBackToBack(t, part, 200)
				}
				if i%3 == 0 {
					requireRefusal(t, part)
				}
				part.Ask("")
			}
			part.Cycle()
			require.Equal(t, "moved 3000000, alike: 1", part.Ask(""))
		})
	}
}

func TestABatchOfPacketsIsSentWhole(t *testing.T) {
	t.Parallel()
	part := bootReady(t, compile(t, "calls"), "packets")
	requireRefusal(t, part)
	for range 6 {
		part.Ask("")
	}
	require.Equal(t, "20119", part.Ask(""), "60 packets, of which the last has 20,059 bytes")
}

func TestACallThatMovesAllOrNothingIsNoObstacle(t *testing.T) {
	t.Parallel()
	part := bootReady(t, "/usr/bin/python3", "-uc", `
import os, socket, threading
pipe, packets = os.pipe(), [end.detach() for end in socket.socketpair(type=socket.SOCK_SEQPACKET)]
for ends in pipe, packets: threading.Thread(target=lambda fd: [os.write(fd, bytes(4096)) for _ in range(500)], args=ends[1:]).start()
input("ready\n")
print([sum(len(os.read(ends[0], 4096)) for _ in range(500)) for ends in (pipe, packets)])
input()`)
	part.Cycle()
	part.Cycle()
	require.Equal(t, "[2048000, 2048000]", part.Ask(""))
}

func TestFreezesCutNoCallOfABusyProgramAndLeaveItsProcessors(t *testing.T) {
	t.Parallel()
	program := compile(t, "calls")
	for _, kind := range []string{"write", "timed-write", "getrandom", "urandom", "fork"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			part := bootReady(t, program, "restless", kind)
			for stops, tries := 0, 0; stops < 500; tries++ {
				require.Less(t, tries, 1000)
				if frozen, err := capture.Freeze(part.Patiently(), part.Init, nil); !errors.Is(err, capture.ErrInTransfer) {
					require.NoError(t, err)
					frozen.Thaw()
					stops++
				}
				require.Equal(t, "0 wrong", part.Ask(""))
			}
		})
	}
}

func TestProgramsThatAlwaysWriteAreFrozenWithinANodesTries(t *testing.T) {
	t.Parallel()
	for name, work := range map[string]string{
		"to files": `
def write(fd, data):
    while True: os.pwrite(fd, data, 0)
for _ in range(3): os.fork() or write(os.memfd_create("file"), b"x" * (16 << 20))`,
		"to a parent, which is stopped first": `
def repeat(call, *args):
    while True: call(*args)
out, into = os.pipe()
for _ in range(2): os.fork() or repeat(lambda: (os.write(into, bytes(100_000)), time.sleep(0.0001)))
threading.Thread(target=repeat, args=(os.read, out, 65536)).start()`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			part := bootReady(t, "/usr/bin/python3", "-uc", "import os, threading, time"+work+"\ninput('ready\\n')")
			for range 10 {
				frozen, err := capture.Freeze(part.Patiently(), part.Init, nil)
				for tries := 1; errors.Is(err, capture.ErrInTransfer) && tries < 12; tries++ {
					frozen, err = capture.Freeze(part.Patiently(), part.Init, nil)
				}
				require.NoError(t, err)
				frozen.Thaw()
			}
		})
	}
}
