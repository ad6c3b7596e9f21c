package sandbox

import (
	"bytes"
	"log/slog"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyClaimedCellsAreWatched(t *testing.T) {
	watches := func() int {
		stacks := make([]byte, 1<<22)
		return bytes.Count(stacks[:runtime.Stack(stacks, true)], []byte(").awaitMemoryKill("))
	}
	f, err := New(Options{PoolSize: 2, Logger: slog.Default()})
	require.NoError(t, err)
	defer func() { require.NoError(t, f.Close()) }()
	f.Fill()
	require.Eventually(t, func() bool { return len(f.ready) == 2 && watches() == 0 }, time.Minute, 10*time.Millisecond)

	box, err := f.Take()
	require.NoError(t, err)
	defer box.Close()
	cell, err := box.Claim(Tenant{UID: 61000, User: "app"})
	require.NoError(t, err)
	defer cell.Close()
	want := 1
	if f.cgroups.layout.unified { // the kernel ends such a cell by itself
		want = 0
	}
	require.Eventually(t, func() bool { return watches() == want }, time.Minute, 10*time.Millisecond)
}
