package main

import (
	"io/fs"
	"maps"
	"os"
	"path"
	"regexp"
	"slices"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var repository = os.DirFS("../../..")

func TestTheJournalIsTidy(t *testing.T) {
	todo, err := plan(repository)
	require.NoError(t, err)
	assert.Empty(t, slices.Sorted(maps.Keys(todo.write)), "run `make journal`")
}

func TestEveryLinkLeadsToAFile(t *testing.T) {
	link := regexp.MustCompile(`\]\(([\w./-]+)(?:#[^)]*)?\)`)
	for _, pattern := range append([]string{"journal/README.md"}, pages...) {
		require.NoError(t, eachFile(repository, pattern, func(file, text string) error {
			for _, match := range link.FindAllStringSubmatch(text, -1) {
				_, err := fs.Stat(repository, path.Join(path.Dir(file), match[1]))
				assert.NoError(t, err, "in %s", file)
			}
			return nil
		}))
	}
}

func TestAFixedBugMovesAndItsLinksFollow(t *testing.T) {
	todo, err := plan(fstest.MapFS{
		"journal/bugs/open/lost.md": {Data: []byte("# A row is lost.\n\nStatus: fixed. Rank A1.\n")},
		"journal/bugs/open/slow.md": {Data: []byte("# A wake is slow.\n\nStatus: open. Rank C.\n\nSee [this](../open/lost.md).\n")},
	})
	require.NoError(t, err)
	assert.Equal(t, []string{"journal/bugs/open/lost.md"}, todo.remove)
	assert.Contains(t, todo.write["journal/bugs/fixed/lost.md"], "A row is lost.")
	assert.Contains(t, todo.write["journal/bugs/open/slow.md"], "(../fixed/lost.md)")
	assert.Contains(t, todo.write[readmePath], "A wake is slow.")
	assert.NotContains(t, todo.write[readmePath], "A row is lost.")
}

func TestTheReadmeListsEveryOpenBugWorstFirst(t *testing.T) {
	todo, err := plan(fstest.MapFS{
		"journal/bugs/open/a-slow.md":  {Data: []byte("# A wake is slow.\n\nStatus: open. Rank C.\n")},
		"journal/bugs/open/b-stale.md": {Data: []byte("# A key is stale.\n\nStatus: partly fixed. Rank B.\n")},
		"journal/bugs/open/c-lost.md":  {Data: []byte("# A row is lost.\n\nStatus: open. Rank A1.\n")},
	})
	require.NoError(t, err)
	assert.Regexp(t, "(?s)A row is lost.*A key is stale.*A wake is slow", todo.write[readmePath])
}
