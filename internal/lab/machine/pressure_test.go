package machine

import (
	"os"
	"os/exec"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// crowd has three programs share one core for a second.
func crowd(t *testing.T) (await func()) {
	var allowed unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &allowed))
	core := 0
	for !allowed.IsSet(core) {
		core++
	}
	loops := exec.Command("taskset", "-c", strconv.Itoa(core), "sh", "-c", `for _ in 1 2 3; do timeout 1 sh -c 'while :; do :; done' & done; wait`)
	require.NoError(t, loops.Start())
	return func() { require.NoError(t, loops.Wait()) }
}

func TestAGaugeCountsOnlyTheWaitsOfItsOwnProcesses(t *testing.T) {
	awaitStrangers := crowd(t)
	gauge, err := NewGauge()
	require.NoError(t, err)
	defer func() { require.NoError(t, gauge.Close()) }()
	first := gauge.Read()
	awaitStrangers()
	second := gauge.Read()
	crowd(t)()
	third := gauge.Read()
	before, beside, among := first.Processors, second.Processors, third.Processors
	if _, err := os.Stat(gauge.dir + "/cpu.pressure"); err != nil {
		require.Zero(t, among, "a kernel that does not say excuses nothing")
		return
	}
	require.Greater(t, among-beside, time.Second/4)
	if gauge.isOwn {
		require.Less(t, beside-before, (among-beside)/2)
		require.Greater(t, second.Taken-first.Taken, second.Own-first.Own, "the strangers' time is not its own")
		require.Greater(t, third.Own-second.Own, second.Own-first.Own)
	}
}
