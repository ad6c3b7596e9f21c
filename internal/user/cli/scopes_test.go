package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnEmptyScopeDoesNotStandForAll(t *testing.T) {
	const usageError = 2
	t.Setenv("TIDEWELL_API", "127.0.0.1:1")
	t.Setenv("TIDEWELL_TOKEN", "none")
	for _, args := range [][]string{
		{"tokens", "create", "ci", "--account", "acme", "--role", "deploy", "--app", ""},
		{"tokens", "create", "ci", "--account", "acme", "--role", "deploy", "--app="},
		{"tokens", "create", "ci", "--account", "", "--app", "shop"},
		{"restore-cluster", "--app", ""},
		{"audit", "--account", ""},
		{"deploy", "shop", t.TempDir(), "--account", ""},
	} {
		require.Equal(t, usageError, Main(args), args)
	}
}
