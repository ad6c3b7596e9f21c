package capture_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheCPUClockRunsAfterASleep(t *testing.T) {
	t.Parallel()
	part := bootReady(t, "/usr/bin/python3", "-uc", `
import time
print("ready")
while input() == "":
    began, wall = time.process_time(), time.monotonic()
    while time.process_time() < began + 0.1 and time.monotonic() < wall + 20:
        sum(range(10000))
    print(0.1 <= time.process_time() - began <= time.monotonic() - wall + 0.05)`)
	require.Equal(t, "True", part.Ask(""))
	part.Cycle()
	require.Equal(t, "True", part.Ask(""))
}

func TestATimerThatComputesForLongBarsNoRequestAndStillEnds(t *testing.T) {
	t.Parallel()
	part := bootReady(t, "/usr/bin/python3", "-uc", `
import threading
value, asked = "stale", False
def refresh():
    global value
    while not asked:
        sum(range(10000))
    value = "fresh"
threading.Timer(3600, refresh).start()
print("ready")
while input() == "":
    print(value)
    asked = True`)
	awaitRest(t, part)
	oversleep(t, part, month)
	require.Equal(t, "stale", part.Ask(""))
	for deadline := time.Now().Add(time.Minute); part.Ask("") != "fresh"; {
		require.True(t, time.Now().Before(deadline), "the timer never ended")
	}
}
