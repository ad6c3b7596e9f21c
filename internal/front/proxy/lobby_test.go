package proxy

import (
	"net/http"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLobbyRefusesAFloodAndSeatsItsNeighbour(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLobby(1<<20, 0)
		enter := func(name string) (*exchange, time.Duration, error) {
			x, began := &exchange{name: name}, time.Now()
			err := l.enter(t.Context(), x)
			return x, time.Since(began), err
		}
		fill := func(name string) (last *exchange) {
			for range MaxHeldPerApp {
				last, _, _ = enter(name)
				require.True(t, last.seated)
			}
			return last
		}
		seated := fill("flooded")
		refused, took, err := enter("flooded")
		require.ErrorIs(t, err, errTooManyHeld)
		require.Equal(t, standingTime, took)
		l.leave(refused)

		neighbour, took, err := enter("quiet")
		require.NoError(t, err)
		require.Zero(t, took)
		l.leave(neighbour)
		l.leave(neighbour)
		require.Equal(t, MaxHeldPerApp, l.parties["flooded"].seated)
		require.Zero(t, l.parties["quiet"].seated)

		time.AfterFunc(standingTime/2, func() { l.leave(seated) })
		_, _, err = enter("flooded")
		require.NoError(t, err, "a seat came free while it stood")

		for i := 1; i < MaxHeld/MaxHeldPerApp; i++ {
			fill(strconv.Itoa(i))
		}
		_, _, err = enter("quiet")
		require.ErrorIs(t, err, errTooManyHeld)
	})
}

func TestAnAppThatAnswersNothingLeavesDescriptorsForTheNodeAndItsNeighbours(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const descriptors = 4096
		l := newLobby(descriptors, 0)
		pileUp := func(name string) (sent []*exchange) {
			for x := (&exchange{name: name}); len(sent) < descriptors && l.enter(t.Context(), x) == nil; x = (&exchange{name: name}) {
				l.leave(x)
				sent = append(sent, x)
			}
			return sent
		}
		first, second := pileUp("first"), pileUp("second")
		require.Greater(t, len(first), descriptors/4)
		require.NotEmpty(t, second)
		require.Less(t, 2*(len(first)+len(second)), descriptors*3/4)
		for _, x := range append(first, second...) {
			l.close(x)
		}
		require.Empty(t, l.parties)
		require.Len(t, pileUp("first"), len(first))
	})
}

func TestAnAppThatAnswersNothingLeavesMemoryForTheNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const memoryBytes = 1 << 30
		l, open := newLobby(1<<20, memoryBytes), 0
		for x := (&exchange{name: "hung"}); l.enter(t.Context(), x) == nil; open++ {
			l.leave(x)
		}
		require.Greater(t, open*requestBytes, memoryBytes/4)
		require.Less(t, open*requestBytes, memoryBytes/2)
		require.NoError(t, l.enter(t.Context(), &exchange{name: "neighbour"}))
	})
}

func TestUnreadHTTP2UploadsLeaveMemoryForTheNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const memoryBytes = 1 << 30
		l := newLobby(1<<20, memoryBytes)
		upload := func() *exchange {
			return &exchange{name: "hung", r: &http.Request{ProtoMajor: 2}, streamed: new(streamedBody)}
		}
		room := l.room
		var open []*exchange
		for x := upload(); l.enter(t.Context(), x) == nil; x = upload() {
			l.leave(x)
			open = append(open, x)
		}
		require.Less(t, len(open)*(requestBytes+streamWindowBytes), memoryBytes/2)
		for _, x := range open {
			l.close(x)
		}
		require.Equal(t, room, l.room)
	})
}
