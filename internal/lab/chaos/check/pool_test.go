package check_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/lab/chaos/check"
	"tidewell/internal/lab/chaos/witness"
)

func TestPooledVerdictsCountWhatTheyDoNotSpellOut(t *testing.T) {
	sound, spoilt := newScript(), newScript()
	spoilt.call(witness.Append)
	spoilt.audit().Appended = nil
	pooled := check.Pool(slices.Concat(check.Run(spoilt.Run).Brief(1), check.Run(sound.Run).Brief(1)))
	require.Equal(t, []string{check.Durable}, pooled.Broken())
	durable := pooled.Verdicts[0]
	require.Equal(t, 7, durable.Cases)
	require.Len(t, durable.Violations, 2)
	require.Contains(t, durable.Violations[0], "acknowledged, and lost")
}
