package app

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTwoTriesAtOneVersionInOneSecondAreToldApart(t *testing.T) {
	var lost, recorded Release
	lost.StampAs(2)
	recorded.StampAs(2)
	recorded.Created = lost.Created
	require.False(t, lost.Stamp().IsOf(recorded))
	tried := recorded.Stamp()
	require.True(t, tried.IsOf(recorded))
	recorded.Nonce = 0
	require.True(t, tried.IsOf(recorded), "below format 6")
}
