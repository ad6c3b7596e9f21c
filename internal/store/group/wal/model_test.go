package wal

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"tidewell/internal/store/group/disk"
)

// lifetime drives one log through many processes, failed calls and power losses.
type lifetime struct {
	*testing.T
	dice     *rand.Rand
	memory   *disk.Memory
	promised Contents
}

// run opens the log and writes to it, until a call fails or the process ends.
func (x *lifetime) run() {
	calls, failing := 0, x.dice.IntN(60)
	l, whole, err := Open(x.memory.Mount(func(string, string) error {
		if calls++; calls == failing {
			return []error{syscall.EIO, disk.ErrOffline}[x.dice.IntN(2)]
		}
		return nil
	}), dir)
	if err != nil {
		require.Equal(x, failing, calls, "%v", err)
		return
	}
	defer l.Close()
	x.promised = whole
	for range x.dice.IntN(15) {
		size := 16 + x.dice.IntN([]int{400, 2000, 20 << 10, 150 << 10}[x.dice.IntN(4)])
		data := fmt.Appendf(bytes.Repeat([]byte{byte(x.dice.IntN(2))}, size), "%x", x.dice.Uint64())
		part := Contents{State: whole.State, Base: whole.Last()}
		part.Entries = []*raftpb.Entry{{Term: new(uint64(1)), Index: new(part.Base.Index + 1), Data: data}}
		whole.Entries = append(slices.Clip(whole.Entries), part.Entries...)
		switch kind := x.dice.IntN(10); {
		case kind < 3:
			if l.Note(part) != nil {
				return
			}
			continue
		case kind < 5:
			whole.Base, whole.Entries = part.Base, part.Entries
			whole.Commit, whole.Checkpoint = part.Base.Index, part.Base.Index
			err = l.Rewrite(whole, x.dice.IntN(4) == 0)
		default:
			err = l.Append(part)
		}
		if err != nil {
			return
		}
		x.promised = whole
	}
}

func (x *lifetime) requirePromised(stored Contents) {
	require.GreaterOrEqual(x, stored.Last().Index, x.promised.Last().Index)
	for i, entry := range x.promised.Entries {
		if at := int(x.promised.Base.Index) + i - int(stored.Base.Index); at >= 0 {
			require.True(x, bytes.Equal(entry.GetData(), stored.Entries[at].GetData()))
		}
	}
}

func (x *lifetime) losePowerAndSpoil() {
	x.memory.LosePower(x.dice)
	file := contentOf(x, x.memory.Mount(nil))
	whole, err := parse(slices.Clone(file))
	require.NoError(x, err, "a torn write is not damage")
	x.requirePromised(whole.Contents)
	for kind := range 5 {
		spoiled := slices.Clone(file)
		at := int(whole.endBytes) - 1 - x.dice.IntN(1<<x.dice.IntN(16))
		switch kind {
		case 0:
			spoiled[at] ^= 4
		case 1:
			clear(spoiled[at&^(pageBytes-1):][:sectorBytes])
		case 2:
			clear(spoiled[at:])
		case 3:
			spoiled = spoiled[:at]
		case 4:
			spoiled[at] ^= 4
			clear(spoiled[x.dice.IntN(2)*headerBytes:][:headerBytes])
		}
		if p, err := parse(spoiled); err != nil {
			require.ErrorIs(x, err, ErrDamaged)
		} else {
			x.requirePromised(p.Contents)
		}
	}
}

func TestNoSeriesOfFaultsLosesAnEntrySilently(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			x := &lifetime{T: t, dice: rand.New(rand.NewPCG(seed, 0)), memory: created(t), promised: logOf(0)}
			for range 20 {
				if x.run(); x.dice.IntN(2) == 0 {
					x.losePowerAndSpoil()
				}
			}
		})
	}
}
