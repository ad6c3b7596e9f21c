package cli

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/format"
)

func TestARefusedCopyOfTmpNamesItsRemedy(t *testing.T) {
	_, halfUpgraded := format.Fit(app.Release{SeedsTmp: true}, format.Oldest)
	require.ErrorContains(t, adviseOnTmp(halfUpgraded), "--hide /tmp")
	require.ErrorContains(t, adviseOnTmp(errors.New(`json: unknown field "seeds_tmp"`)), "--hide /tmp")
	require.EqualError(t, adviseOnTmp(errors.New("no quorum")), "no quorum")
}
