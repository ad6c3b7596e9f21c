package client

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAVariableThatTheShellWouldReplaceIsRefused(t *testing.T) {
	require.NoError(t, Change{SetEnv: map[string]string{"DB_PWD": "mine"}}.Check())
	require.ErrorContains(t, Change{FileEnv: map[string]string{"PWD": "mine"}}.Check(), "the shell sets PWD")
}
