package known

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const openBugsDir = "../../journal/bugs/open"

func TestTheTableListsEveryScript(t *testing.T) {
	scripts, err := filepath.Glob("*/*.py")
	require.NoError(t, err)
	scripts = slices.DeleteFunc(scripts, func(path string) bool { return strings.HasPrefix(filepath.Base(path), "common") })
	var listed []string
	for _, b := range bugs {
		listed = append(listed, b.script)
	}
	assertSame(t, scripts, listed, "the table")
}

func TestEveryScriptIsNamedByAnOpenBug(t *testing.T) {
	for _, b := range bugs {
		entry := filepath.Join(openBugsDir, b.journal)
		if assert.FileExists(t, entry, "%s has a script, %s, but is not open", b.journal, b.script) {
			name := strings.TrimSuffix(filepath.Base(b.script), ".py")
			assert.True(t, strings.Contains(read(t, entry), name), "%s does not name %s", b.journal, name)
		}
	}
}

// assertSame prints only the difference, since the lists are long.
func assertSame(t *testing.T, want, got []string, where string) {
	t.Helper()
	without := func(names, others []string) []string {
		return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(others, name) })
	}
	assert.Empty(t, without(want, got), "add these to %s", where)
	assert.Empty(t, without(got, want), "remove these from %s", where)
}
