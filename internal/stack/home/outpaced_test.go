package home

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAStackMovesOnlyWhenStayingCostsMore(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		Signs
		toBeat time.Duration
	}{
		"a quick home wakes it":                    {Signs{Stake: Asleep, Delay: 60 * ms, Waited: 0, Waiting: 1}, 0},
		"a busy home offers it":                    {Signs{Stake: Asleep, Delay: 200 * ms, Waited: 0, Waiting: 1}, 100 * ms},
		"a claim gets a moment":                    {Signs{Stake: Claiming, Delay: 2000 * ms, Waited: 100 * ms, Waiting: 1}, 0},
		"a claim on a slow disk is given up":       {Signs{Stake: Claiming, Delay: 2000 * ms, Waited: 200 * ms, Waiting: 1}, 500 * ms},
		"a claim that waits for others is not":     {Signs{Stake: Claiming, Delay: 20 * ms, Waited: 2000 * ms, Waiting: 1}, 0},
		"a long clean-up on a good disk is waited": {Signs{Stake: Sealing, Delay: 50 * ms, Waited: 9000 * ms, Waiting: 50}, 0},
		"one on a slow disk is not":                {Signs{Stake: Sealing, Delay: 1000 * ms, Waited: 2000 * ms, Waiting: 1}, 250 * ms},
		"a hitch costs no cache":                   {Signs{Stake: Serving, Stalled: 3000 * ms, Waited: 3000 * ms, Waiting: 50}, 0},
		"a migration finishes on a slow disk":      {Signs{Stake: Serving, Delay: 400 * ms, Lag: 100 * ms, Waited: time.Hour, Waiting: 1}, 0},
		"a crowd leaves it":                        {Signs{Stake: Serving, Delay: 400 * ms, Waited: 4000 * ms, Waiting: 16}, 100 * ms},
		"a crowd stays on a good disk":             {Signs{Stake: Serving, Delay: 50 * ms, Lag: 8 * ms, Waited: time.Hour, Waiting: 1000}, 0},
		"a crowd leaves a log that lags":           {Signs{Stake: Serving, Lag: 45 * ms, Waited: 4000 * ms, Waiting: 16}, anyDelay},
		"an import stays among swamped disks":      {Signs{Stake: Serving, Lag: 9000 * ms, Bulk: true, Rival: 1650 * ms, Waited: time.Hour, Waiting: 16}, 0},
		"and longer among slower ones":             {Signs{Stake: Serving, Lag: 18000 * ms, Bulk: true, Rival: 9000 * ms, Waited: time.Hour, Waiting: 16}, 0},
		"but not on one that hangs beside them":    {Signs{Stake: Serving, Lag: 12500 * ms, Bulk: true, Rival: 2400 * ms, Waited: time.Hour, Waiting: 1}, anyDelay},
		"a lone one stays while it advances":       {Signs{Stake: Serving, Lag: 6000 * ms, Bulk: true, Waited: time.Hour, Waiting: 1}, 0},
		"and leaves a disk that hangs":             {Signs{Stake: Serving, Lag: 7000 * ms, Bulk: true, Waited: 4000 * ms, Waiting: 1}, anyDelay},
		"a crowd does not wait behind it":          {Signs{Stake: Serving, Lag: 500 * ms, Bulk: true, Waited: 4000 * ms, Waiting: 16}, anyDelay},
		"one request leaves a disk that hangs":     {Signs{Stake: Serving, Stalled: 4000 * ms, Waited: 4000 * ms, Waiting: 1}, 1000 * ms},
		"refusals count as a crowd":                {Signs{Stake: Serving, Delay: 400 * ms, Waited: 4000 * ms, Waiting: 2, Refused: true}, 100 * ms},
		"a starved node's lag is not its disk's":   {Signs{Stake: Serving, Lag: 1000 * ms, Starved: 200 * ms, Waited: time.Hour, Waiting: 16}, 0},
		"one stall among many turns explains none": {Signs{Stake: Serving, Lag: 70 * ms, Turns: 14, Starved: 200 * ms, Waited: 4000 * ms, Waiting: 16}, anyDelay},
		"unless the disk hangs":                    {Signs{Stake: Serving, Lag: 4000 * ms, Starved: 200 * ms, Waited: 4000 * ms, Waiting: 1}, anyDelay},
		"nor is its slow paging":                   {Signs{Stake: Serving, Delay: 2000 * ms, Pressure: 0.5, Waited: time.Hour, Waiting: 16}, 0},
		"unless a read hangs":                      {Signs{Stake: Serving, Stalled: 4000 * ms, Pressure: 1, Waited: 4000 * ms, Waiting: 1}, 1000 * ms},
		"a stall of the node costs no images":      {Signs{Stake: Sealing, Delay: 1800 * ms, Starved: 600 * ms, Waited: time.Hour}, 0},
		"the node's own bulk work is no reason":    {Signs{Stake: Serving, Lag: 9000 * ms, Waited: 4000 * ms, Waiting: 16, OwnWork: true}, 0},
		"but excuses no hang":                      {Signs{Stake: Serving, Lag: 10000 * ms, Waited: 4000 * ms, OwnWork: true}, anyDelay},
	} {
		require.Equal(t, c.toBeat, c.ToBeat(), name)
	}
}
