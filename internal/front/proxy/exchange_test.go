package proxy

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The home reports a wake when it is located, and again with the response, by when more parts may be up.
func TestAStepThatIsReportedTwiceIsShownOnce(t *testing.T) {
	var x exchange
	x.noteWake("image", "claim;dur=3, app;dur=12")
	x.noteWake("", "")
	x.noteWake("image", "claim;dur=3, app;dur=12, db;dur=1")
	x.noteWake("cold", "app;dur=1")
	require.Equal(t, "claim;dur=3, app;dur=12, db;dur=1, app;dur=1", x.timing)
}
