package capture_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/known"
)

func TestTheCPUClockGoesOnAfterASleep(t *testing.T) {
	t.Parallel()
	part := bootReady(t, "/usr/bin/python3", "-uc", `
import os
while os.times().user < 0.3:
    sum(range(10000))
print("ready")
while input() == "":
    print(os.times().user >= 0.3)`)
	require.Equal(t, "True", part.Ask(""))
	part.Cycle()
	known.Bug(t, "cpu-clocks-run-back", func(t known.T) { require.Equal(t, "True", part.Ask("")) })
}

func TestATimerThatComputesForLongIsWaitedFor(t *testing.T) {
	t.Parallel()
	part := bootReady(t, "/usr/bin/python3", "-uc", `
import threading, time
value = "stale"
def refresh():
    global value
    while time.thread_time() < 3:
        sum(range(10000))
    value = "fresh"
threading.Timer(3600, refresh).start()
print("ready")
while input() == "":
    print(value)`)
	awaitRest(t, part)
	oversleep(t, part, month)
	known.Race(t, "timers-are-waited-for-briefly", func(t known.T) { require.Equal(t, "fresh", part.Ask("")) })
}

func TestAPollThatWasWokenInVainEndsWhenItIsDue(t *testing.T) {
	t.Parallel()
	part := bootReady(t, "/usr/bin/python3", "-uc", `
import select, socket, threading
near, far = socket.socketpair()
poller = select.poll()
poller.register(near, select.POLLIN)
waiter = threading.Thread(target=poller.poll, args=[3600000])
waiter.start()
print("ready")
input()
print(near.shutdown(socket.SHUT_WR))
while input() == "":
    print(waiter.is_alive())`)
	awaitCall(t, part, unix.SYS_POLL)
	began := time.Now()
	time.Sleep(2 * time.Second) // the passing of time is what is tested
	part.Ask("")
	asleep := time.Now()
	oversleep(t, part, time.Hour-time.Since(began)+time.Second)
	waits, expect := part.Ask(""), known.Bug
	if time.Since(asleep) >= time.Second { // by which the poll is late, so a slow machine has let it end
		expect = known.Race
	}
	expect(t, "waits-end-late", func(t known.T) { require.Equal(t, "False", waits) })
}

func TestASigtimedwaitFallsDueAfterTheWake(t *testing.T) {
	t.Parallel()
	part := bootReady(t, compile(t, "waits"), "sigtimedwait")
	awaitRest(t, part)
	oversleep(t, part, time.Hour-time.Second)
	time.Sleep(2 * time.Second) // the passing of time is what is tested
	known.Bug(t, "waits-end-late", func(t known.T) { require.Equal(t, "sigtimedwait ", part.Ask("")) })
}

func TestAnOpenTemporaryFileAfterVeryManyOthersCanBeSaved(t *testing.T) {
	t.Parallel()
	part := bootReady(t, "/usr/bin/python3", "-uc", `
import os
for _ in range(35000):
    os.close(os.open("/tmp", os.O_TMPFILE | os.O_RDWR))
held = open("/tmp/late", "w")
print("ready")
input()`)
	frozen := part.Freeze()
	err := part.Save(frozen)
	frozen.Thaw()
	known.Bug(t, "temp-files-spoil-wakes", func(t known.T) { require.NoError(t, err) })
}
