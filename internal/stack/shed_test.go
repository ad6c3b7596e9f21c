package stack

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/pace"
)

func TestOnlyAStarvedStacksLaterRequestsAreShed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &Manager{}
		m.Pace = pace.New(pace.Options{})
		starved, other := &session{manager: m, id: "starved"}, &session{manager: m, id: "other"}
		require.NoError(t, (&Pass{session: starved}).shed())
		for range 100 { // the disk finishes none of these
			go func() { _, _ = m.Pace.IO(t.Context(), pace.Fault, "starved", 4096) }()
		}
		time.Sleep(time.Second)

		require.ErrorIs(t, (&Pass{session: starved}).shed(), pace.ErrBusy)
		require.NoError(t, (&Pass{session: other}).shed())
		first := &Pass{session: starved}
		first.hurry()
		require.NoError(t, first.shed(), "it woke the stack")
	})
}
