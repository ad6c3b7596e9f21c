package deposit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/cluster/peer"
)

func TestOnlyTheFirstRunIsConfirmedAndAsOftenAsItAsks(t *testing.T) {
	var s Safe
	require.Zero(t, s.Spend(1, 10))
	s.Keep(1, 7)
	require.EqualValues(t, 7, s.Spend(1, 11))
	s.Keep(1, 7) // a late repeat
	require.Zero(t, s.Spend(1, 12))
	require.EqualValues(t, 7, s.Spend(1, 11))
	s.Keep(1, 8)
	require.EqualValues(t, 8, s.Spend(1, 12))
}

// Each set of holders stands for those that one run has reached.
func TestNoRunIsConfirmedAfterAnotherHasTakenPart(t *testing.T) {
	for witnesses := 1; witnesses <= 8; witnesses++ {
		for heard := 1; heard <= (witnesses+1)/2; heard++ {
			r := Receipt{Needed: Needed(witnesses, heard)}
			for id := range witnesses {
				r.Holders = append(r.Holders, peer.ID(id))
			}
			for reached := range 1 << witnesses {
				first, second := map[peer.ID]bool{}, map[peer.ID]bool{}
				for _, id := range r.Holders {
					if second[id] = reached>>id&1 == 0; !second[id] {
						first[id] = true
					}
				}
				none := func(peer.ID) bool { return false }
				spent, _ := r.Judge(first, none)
				_, proven := r.Judge(second, none)
				require.Equal(t, len(first) >= heard, spent, "a deposit asks no more of a start than its witnesses do")
				require.False(t, spent && proven)
			}
		}
	}
}
