package proxy

import (
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type hungApp struct{ atomic.Bool }

func (h *hungApp) IsHung() bool { return h.Load() }

func TestOnlyARequestThatStandsStillInAHungAppIsGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var app hungApp
		watch := func(x *exchange) (gaveUp *atomic.Bool, stop func() bool) {
			gaveUp = new(atomic.Bool)
			return gaveUp, x.onceHung(t.Context(), &app, func() { gaveUp.Store(true) })
		}
		body := &streamedBody{from: io.NopCloser(strings.NewReader("a long upload"))}
		old, stopOld := watch(&exchange{})
		answered, stopAnswered := watch(&exchange{})
		upload, _ := watch(&exchange{streamed: body})
		time.Sleep(time.Hour)
		require.False(t, old.Load(), "the app is only slow")
		require.True(t, stopAnswered())

		_, err := body.Read(make([]byte, 1))
		require.NoError(t, err)
		app.Store(true)
		young, _ := watch(&exchange{})
		time.Sleep(hangTime / 2)
		require.True(t, old.Load())
		require.False(t, stopOld())
		require.False(t, young.Load() || upload.Load())
		time.Sleep(hangTime)
		require.True(t, young.Load() && upload.Load())
		require.False(t, answered.Load())
	})
}
