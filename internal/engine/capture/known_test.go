package capture_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

func TestWaitsThatHideTheirTimeLeftEndWhenTheyAreDue(t *testing.T) {
	t.Parallel()
	ways := []string{"usleep", "sigtimedwait"}
	part := bootReady(t, compile(t, "waits"), ways[0], ways[1])
	awaitRest(t, part)
	for range 3 {
		oversleep(t, part, 25*time.Minute)
	}
	known.Bug(t, "waits-end-late", func(t known.T) { require.ElementsMatch(t, ways, strings.Fields(part.Ask(""))) })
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
