package known

import (
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	readmePath = "../../README.md"
	journalDir = "../../journal"
)

var (
	statusLine = regexp.MustCompile(`(?m)^Status: (open|partly fixed|fixed)\.`)
	bugLink    = regexp.MustCompile(`\]\((?:journal/)?(bug-[^)#]+\.md)\)`)
)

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
	_, open := journalBugs(t)
	for _, b := range bugs {
		if assert.True(t, slices.Contains(open, b.journal), "%s has a script, %s, but is not open", b.journal, b.script) {
			name := strings.TrimSuffix(filepath.Base(b.script), ".py")
			assert.True(t, strings.Contains(read(t, filepath.Join(journalDir, b.journal)), name), "%s does not name %s", b.journal, name)
		}
	}
}

func TestKnownIssuesAreTheOpenBugs(t *testing.T) {
	_, section, found := strings.Cut(read(t, readmePath), "\n## Known issues\n")
	require.True(t, found)
	section, _, _ = strings.Cut(section, "\n## ")
	_, open := journalBugs(t)
	assertSame(t, open, linkedBugs(section), "the README's known issues")
}

func TestTheJournalsIndexListsEveryBug(t *testing.T) {
	all, _ := journalBugs(t)
	assertSame(t, all, linkedBugs(read(t, filepath.Join(journalDir, "README.md"))), "the journal's index")
}

// journalBugs returns the names of the journal's bug files, and of those that are not wholly fixed.
func journalBugs(t *testing.T) (all, open []string) {
	paths, err := filepath.Glob(filepath.Join(journalDir, "bug-*.md"))
	require.NoError(t, err)
	for _, path := range paths {
		status := statusLine.FindStringSubmatch(read(t, path))
		require.NotNil(t, status, "%s has no status", path)
		all = append(all, filepath.Base(path))
		if status[1] != "fixed" {
			open = append(open, filepath.Base(path))
		}
	}
	return all, open
}

func linkedBugs(text string) (names []string) {
	for _, link := range bugLink.FindAllStringSubmatch(text, -1) {
		names = append(names, link[1])
	}
	return names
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
