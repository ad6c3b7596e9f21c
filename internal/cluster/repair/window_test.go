package repair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/cluster/directory"
	"tidewell/internal/store/group"
)

func TestShardJobsRunAsManyAtOnceAsEndPromptly(t *testing.T) {
	shard := directory.Shard(0).Group()
	r := &Repairer{Options: Options{Tick: time.Second}, notes: map[group.ID]*note{shard: {}, "app-large": {}}, running: map[bool]int{}}
	slotsAfter := func(jobs int, of group.ID, took time.Duration) int {
		for range jobs {
			r.finish(outcome{group: of, took: took})
		}
		for r.running[true] = 0; r.hasSlot(true); {
			r.running[true]++
		}
		return r.running[true]
	}
	require.Equal(t, 16, slotsAfter(20, shard, time.Second))
	require.Equal(t, 16, slotsAfter(5, "app-large", time.Minute))
	require.Equal(t, 2, slotsAfter(5, shard, 3*time.Second))
	require.Equal(t, 3, slotsAfter(1, shard, time.Second))
}
