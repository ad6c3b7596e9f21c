//go:build long

package urgent_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestThisMachineAllowsRealTimeThreads(t *testing.T) {
	require.NoError(t, kernelsRefusal(), "the other tests of this package have seen only that refusal")
}
