package archive

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/store/room"
)

func TestAnUploadEndsOnlyIfTheDiskFillsUnderIt(t *testing.T) {
	write := func(free, later int64) error {
		w := sparingDisk(io.Discard, func() int64 { return free })
		free = later
		_, err := w.Write([]byte("x"))
		return err
	}
	require.NoError(t, write(10<<20, 9<<20), "it was full before")
	require.NoError(t, write(10<<30, 1<<30))
	require.ErrorIs(t, write(300<<20, 100<<20), room.ErrShort)
}

func TestANewHomeContinuesAHistoryWhosePointsAreForgotten(t *testing.T) {
	for uploaded := range 3 { // the last that the former home finished
		var state ledger.State
		mark := func(bases ...uint64) ledger.Point {
			edit := ledger.Edit{
				Add:    ledger.Point{UnixMS: int64(state.Applied), Cause: app.AfterWrites},
				Forget: ledger.NotForArchive(state.History.Points, bases), Offered: state.History.NextOffered(bases),
			}
			require.Equal(t, ledger.Accepted, state.Apply(state.Applied+1, ledger.Record{Kind: ledger.KindPoint, Epoch: state.Epoch, Seq: state.Seq + 1, History: &edit}))
			return state.History.Newest()
		}
		state.Apply(1, ledger.Record{Kind: ledger.KindActivate})
		stored := mark()
		sending := mark(stored.ID, stored.ID)
		mark(stored.ID, sending.ID)
		last := link{place: place{Point: 2, First: 2}, At: ledger.Points{stored, sending, mark(stored.ID, sending.ID)}[uploaded:]}
		for range 20 {
			mark()
		}
		require.NotContains(t, state.History.Points, last.point())
		require.LessOrEqual(t, len(state.History.Offered), 4)
		next, _ := nextLink(last, state)
		require.Equal(t, []place{last.place}, continuedBy(next, last, state))
		last.At[0].UnixMS++
		require.Empty(t, continuedBy(next, last, state), "another history's point has that number")
	}
}
