package home

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"tidewell/internal/peer"
)

// walk returns the moves of a search in which every step is refused, with Declined unless it is listed.
func walk(f Facts, refusals map[Step]Refusal) (moves []Move, steps []Step) {
	for tried := (Tried{}); ; {
		move := Next(f, tried)
		if moves, steps = append(moves, move), append(steps, move.Step); move.Step >= AwaitQuorum {
			return moves, steps
		}
		if tried[move.Step] = refusals[move.Step]; tried[move.Step] == 0 {
			tried[move.Step] = Declined
		}
	}
}

func TestTheStepsOfASearch(t *testing.T) {
	silent := map[Step]Refusal{AskOwner: Silent}
	for name, c := range map[string]struct {
		Facts
		refusals map[Step]Refusal
		steps    []Step
	}{
		"the owner tries itself first":    {Facts{Want: Wake, Owner: 2, Sealed: true}, nil, []Step{ServeHere, FallBackHolder, FallBackAny, Refuse}},
		"a verb is not passed on":         {Facts{Want: Enter, Owner: 2, Sealed: true}, nil, []Step{ServeHere, Refuse}},
		"unless this node leaves":         {Facts{Want: Enter, Owner: 2}, map[Step]Refusal{ServeHere: Leaving}, []Step{ServeHere, FallBackAny, Refuse}},
		"or is behind":                    {Facts{Want: Enter, Owner: 2, Ahead: 3}, nil, []Step{ServeHere, FallBackAny, Refuse}},
		"a boot comes last":               {Facts{Want: Look, Owner: 1, Sealed: true}, nil, []Step{AskOwner, AskHolders, AskLower, ServeHere, Refuse}},
		"an owner that leaves has sealed": {Facts{Want: Look, Owner: 1}, map[Step]Refusal{AskOwner: Leaving}, []Step{AskOwner, CatchUp, AskLower, ServeHere, Refuse}},
		"a former replica is not asked":   {Facts{Want: Look, Owner: 4, HasImages: true, Sealed: true}, nil, []Step{ServeHere, Refuse}},
		"one that has just joined is":     {Facts{Want: Look, Owner: 4, Hearsay: true}, nil, []Step{AskOwner, AskLower, ServeHere, Refuse}},
		"no boot on one node's word":      {Facts{Want: Wake, Owner: 1}, silent, []Step{AskOwner, AwaitQuorum}},
		"nor a verb, if nobody answers":   {Facts{Want: Enter, Owner: 1}, map[Step]Refusal{AskOwner: Silent, AskLower: Silent}, []Step{AskOwner, AskLower, AwaitQuorum}},
		"a standby needs no witness":      {Facts{Want: Wake, Owner: 1, Sealed: true, HasImages: true}, silent, []Step{AskOwner, ServeHere, AskWitness, FallBackHolder, FallBackAny, Refuse}},
		"but its fallback does":           {Facts{Want: Wake, Owner: 1, Sealed: true, HasImages: true}, map[Step]Refusal{AskOwner: Silent, AskWitness: Silent}, []Step{AskOwner, ServeHere, AskWitness, Refuse}},
	} {
		c.Self, c.Replicas = 2, []peer.ID{1, 2, 3}
		_, steps := walk(c.Facts, c.refusals)
		require.Equal(t, c.steps, steps, name)
	}
}

func TestASilentOwnerIsBorneForAsLongAsATakeoverIsDear(t *testing.T) {
	asleep := Facts{Want: Wake, Self: 2, Owner: 1, Replicas: []peer.ID{1, 2, 3}, Sealed: true}
	standby, awake := asleep, asleep
	standby.HasImages, awake.Sealed = true, false
	third := []peer.ID{3}

	require.Equal(t, Move{Step: AskOwner, Rounds: []Round{{Nodes: []peer.ID{1}, Patience: PatienceWithImage}}}, Next(standby, Tried{}))
	require.Equal(t, []Round{inTurn(third, Terms{Above: AnyNode}), inTurn(third, Terms{Onward: 1, Within: PatienceAsleep})}, Next(asleep, Tried{}).Around)
	require.Equal(t, []Round{inTurn(third, Terms{Onward: 1, Within: patienceAwake})}, Next(awake, Tried{}).Around)
}

func TestEverySearchEndsAndNeverAsksItself(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		node := rapid.SampledFrom([]peer.ID{0, 1, 2, 3, 4})
		f := Facts{
			Want: Want(rapid.IntRange(0, 2).Draw(t, "want")), Self: 2, Replicas: []peer.ID{1, 2, 3}, Owner: node.Draw(t, "owner"),
			Hearsay: rapid.Bool().Draw(t, "hearsay"), Sealed: rapid.Bool().Draw(t, "sealed"), HasImages: rapid.Bool().Draw(t, "images"),
		}
		refusals := map[Step]Refusal{}
		for step := AskOwner; step < AwaitQuorum; step++ {
			refusals[step] = rapid.SampledFrom([]Refusal{Silent, Declined, Leaving}).Draw(t, "refusal")
		}
		moves, steps := walk(f, refusals)
		require.True(t, slices.IsSorted(steps) && len(slices.Compact(slices.Clone(steps))) == len(steps), "%v", steps)
		require.True(t, slices.Contains(steps, ServeHere) != slices.Contains(steps, AwaitQuorum), "%v", steps)
		for _, move := range moves {
			for _, round := range slices.Concat(move.Rounds, move.Around) {
				require.NotContains(t, round.Nodes, f.Self)
			}
		}
	})
}

func TestNoReplicaWithoutImagesIsTriedOnceOneWaitsForAQuorum(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := Facts{
			Want: Want(rapid.IntRange(0, 2).Draw(t, "want")), Self: 2, Replicas: []peer.ID{1, 2, 3}, Owner: peer.ID(rapid.IntRange(0, 3).Draw(t, "owner")),
			Sealed: rapid.Bool().Draw(t, "sealed"), HasImages: rapid.Bool().Draw(t, "images"),
		}
		refusals := map[Step]Refusal{}
		for step := AskOwner; step < AwaitQuorum; step++ {
			refusals[step] = rapid.SampledFrom([]Refusal{Silent, Declined, Leaving, Waiting}).Draw(t, "refusal")
		}
		moves, steps := walk(f, refusals)
		require.True(t, slices.IsSorted(steps) && len(slices.Compact(slices.Clone(steps))) == len(steps), "%v", steps)
		if first := slices.IndexFunc(steps, func(step Step) bool { return refusals[step] == Waiting }); first >= 0 {
			for _, move := range moves[first+1:] {
				require.True(t, move.Step != ServeHere || f.HasImages, "%v", steps)
				for _, round := range move.Rounds {
					require.True(t, round.NeedImages(3), "%v", steps)
				}
			}
		}
	})
}
