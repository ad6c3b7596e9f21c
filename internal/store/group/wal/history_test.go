package wal

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"tidewell/internal/peer"
	"tidewell/internal/store/group/disk"
)

// The twin keeps a reign for each entry. The log begins without a history, as an earlier release left it.
func TestAStoredHistoryFollowsAppendsAndTruncations(t *testing.T) {
	for seed := range uint64(20) {
		random, fsys := rand.New(rand.NewPCG(seed, 0)), disk.NewMemory().Mount(nil)
		stored := Contents{State: State{Term: 1, Commit: 1, Checkpoint: 1, Members: Members{Index: 1, Voters: []peer.ID{1}}}, Base: Position{Term: 1, Index: 1}}
		require.NoError(t, Create(fsys, "/", stored))
		log, _, err := Open(fsys, "/")
		require.NoError(t, err)
		twin := []Reign{{}, {Term: 1}}
		for range 50 {
			reign := twin[len(twin)-1]
			if random.IntN(2) == 0 {
				stored.Term++
				twin, reign = twin[:max(2, len(twin)-random.IntN(3))], Reign{Term: stored.Term, Mark: random.Uint64()}
			}
			part := Contents{State: stored.State, Base: Position{Term: twin[len(twin)-1].Term, Index: uint64(len(twin) - 1)}}
			part.Entries = []*raftpb.Entry{{Term: new(reign.Term), Index: new(part.Base.Index + 1)}}
			part.History, twin = stored.Reigns().With(part.Base.Index, part.Entries, History{reign}), append(twin, reign)
			require.NoError(t, log.Append(part))
			stored, err = Read(fsys, "/")
			require.NoError(t, err)
			for index, want := range twin {
				got, _ := stored.Reigns().at(uint64(index))
				require.Equal(t, want, Reign{Term: got.Term, Mark: got.Mark})
			}
		}
	}
}

func TestAHistoryThatIsTooOldToCompareIsNoFork(t *testing.T) {
	old := History{{Term: 1, First: 1, Mark: 1}}
	long := old
	for term := uint64(2); term <= MaxReigns+1; term++ {
		require.False(t, long.Outgrew(1))
		long = long.Then(Reign{Term: term, First: term, Mark: term})
	}
	require.True(t, long.Outgrew(1))
	require.False(t, Lineage{old, 1, 1}.Forked(Lineage{long, MaxReigns + 1, MaxReigns}))
}

func FuzzHistories(f *testing.F) {
	var seed bytes.Buffer
	require.NoError(f, (&Contents{History: History{{Term: 1, First: 1}, {Term: 2, First: 5, Mark: 7}}}).Encode(&seed))
	f.Add(seed.Bytes(), seed.Bytes())
	f.Fuzz(func(_ *testing.T, one, other []byte) {
		a, _ := Decode(one)
		b, _ := Decode(other)
		a.Lineage().Forked(b.Lineage())
		a.Reigns().BranchedBefore(b.History)
		a.Overruled(b.History)
	})
}
