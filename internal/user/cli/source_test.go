package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestABranchIsFoundByItsFullName(t *testing.T) {
	source := t.TempDir()
	for _, step := range []string{"init -b main", "commit --allow-empty -m old", "branch next", "commit --allow-empty -m new", "tag --no-sign next"} {
		_, err := git(t.Context(), source, strings.Fields("-c user.name=a -c user.email=a@example.com -c commit.gpgsign=false "+step)...)
		require.NoError(t, err)
	}
	for ref, want := range map[string]string{"refs/heads/next": "old", "refs/heads/main": "new", "refs/tags/next": "new"} {
		clone := t.TempDir()
		require.NoError(t, cloneAt(t.Context(), "file://"+source, source, ref, clone))
		subject, err := git(t.Context(), clone, "log", "-1", "--format=%s")
		require.NoError(t, err)
		require.Equal(t, want, subject, ref)
	}
}
