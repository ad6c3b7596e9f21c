package stack

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/host"
)

func TestAWakeCountsOnlyTimeThatSomeoneWaited(t *testing.T) {
	at := time.UnixMilli
	for name, c := range map[string]struct {
		cause                          string
		retried                        bool
		partAsked, ready, asked, ended int64
		tookMS                         int64
	}{
		"held during the wake":        {"request", false, 10, 50, 0, 80, 80},
		"held at another node":        {"request", false, 10, 50, 52, 80, 80},
		"the first visitor gave up":   {"request", false, 10, 50, 30_000, 30_005, 50},
		"claimed earlier, for a move": {causeMove, false, 30_001, 30_050, 30_000, 30_081, 80},
		"after a failed start":        {"request", true, 30_001, 30_050, 30_000, 30_081, 80},
	} {
		wake := Wake{Cause: c.cause, Began: at(0), Parts: map[app.Part]host.PartStatus{app.Web: {Asked: at(c.partAsked), Ready: at(c.ready)}}}
		wake = wake.endedBy("request", app.Web, c.retried, at(c.asked), at(c.ended))
		require.Equal(t, c.tookMS, wake.Took.Milliseconds(), name)
		require.Equal(t, "request", wake.Cause, name)
	}
}
