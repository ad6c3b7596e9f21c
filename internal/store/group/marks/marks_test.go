package marks

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func memoryDir(t *testing.T) string {
	dir, err := os.MkdirTemp(filepath.Dir(Dir), "marks-test-")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(dir)) })
	return dir
}

func open(t *testing.T, dir string) *Table {
	table, err := Open(dir, "node")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, table.Close()) })
	return table
}

func TestTheNextProcessFindsTheLatestMarksOrNone(t *testing.T) {
	dir := memoryDir(t)
	require.NoError(t, open(t, dir).Put("a", Value{1}))
	require.NoError(t, open(t, dir).Put("b", Value{5: 2}))
	require.NoError(t, open(t, dir).Put("a", Value{3}))
	table := open(t, dir)
	for key, want := range map[string]Value{"a": {3}, "b": {5: 2}} {
		got, _ := table.Get(key)
		require.Equal(t, want, got)
	}

	require.NoError(t, table.file.Close())
	require.Error(t, table.Put("a", Value{4}))
	got, _ := table.Get("a")
	require.Equal(t, Value{4}, got)
	_, found := open(t, dir).Get("a")
	require.False(t, found)
}

func TestAFolderThatOthersCouldChangeIsRefused(t *testing.T) {
	dir := memoryDir(t)
	link := filepath.Join(dir, "link")
	require.NoError(t, os.Symlink(dir, link))
	_, err := Open(link, "node")
	require.ErrorContains(t, err, "alone")
	require.NoError(t, os.Chmod(dir, 0o777))
	_, err = Open(dir, "node")
	require.ErrorContains(t, err, "alone")
}

func FuzzDecode(f *testing.F) {
	f.Add(make([]byte, 2*recordBytes+1))
	f.Fuzz(func(t *testing.T, content []byte) {
		for _, r := range decode(content).records {
			require.LessOrEqual(t, int(r.offset)+recordBytes, len(content))
		}
	})
}
