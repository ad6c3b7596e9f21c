package room_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/peer"
	"tidewell/internal/store/room"
)

func TestWhichDiskAStackGoesBy(t *testing.T) {
	const away, unbounded = 0, 1 << 30
	for name, test := range map[string]struct {
		freeMiB []int64
		wantMiB int64
	}{
		"one is short":                      {[]int64{5000, 150, 6000}, 5000},
		"two are short":                     {[]int64{5000, 150, 200}, 150},
		"two are short, one far more":       {[]int64{5000, 50, 400}, 400},
		"all fill at one pace":              {[]int64{300, 150, 310}, 150},
		"the short one is needed":           {[]int64{5000, 150, away}, 150},
		"it is needed beside a failed disk": {[]int64{5000, 150, 10}, 150},
		"a single node":                     {[]int64{150}, 150},
		"two nodes":                         {[]int64{5000, 150}, 150},
		"two of four are short":             {[]int64{5000, 150, 160, 5000}, 150},
		"nothing is known":                  {[]int64{away, away, away}, unbounded},
	} {
		voters := []peer.ID{0, 1, 2, 3}[:len(test.freeMiB)]
		disks := room.Working(voters, func(node peer.ID) int64 { return test.freeMiB[node] << 20 })
		require.Equal(t, test.wantMiB, disks.Deciding(len(voters)).Least(unbounded<<20)>>20, name)
	}
}

func TestAQuorumIsNeverOutvoted(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		disks, voters := room.Disks{}, 1+dice.IntN(5)
		for node := range 1 + dice.IntN(voters) {
			disks[peer.ID(node)] = dice.Int64N(2 << 30)
		}
		require.GreaterOrEqual(t, len(disks.Deciding(voters)), min(len(disks), voters/2+1), "%v of %d", disks, voters)
	}
}
