package furnish

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func newRoot(t *testing.T) *os.Root {
	root, err := os.OpenRoot(t.TempDir())
	require.NoError(t, err)
	t.Cleanup(func() { _ = root.Close() })
	return root
}

// edit writes files a=text, and removes those that are written -a.
func edit(t *testing.T, root *os.Root, dir, changes string) {
	require.NoError(t, root.MkdirAll(dir, 0o755))
	for change := range strings.FieldsSeq(changes) {
		name, text, _ := strings.Cut(strings.TrimPrefix(change, "-"), "=")
		require.NoError(t, root.RemoveAll(path.Join(dir, name)))
		if change[0] != '-' {
			require.NoError(t, root.MkdirAll(path.Dir(path.Join(dir, name)), 0o755))
			require.NoError(t, root.WriteFile(path.Join(dir, name), []byte(text), 0o644))
		}
	}
}

func contents(root *os.Root, dir string) string {
	var files []string
	_ = fs.WalkDir(root.FS(), dir, func(name string, _ fs.DirEntry, _ error) error {
		if text, err := root.ReadFile(name); err == nil {
			files = append(files, strings.TrimPrefix(name, dir+"/")+"="+string(text))
		}
		return nil
	})
	return strings.Join(files, " ")
}

const persisted, aside = ".persisted/app/up", ".persisted/.from-release/app/up"

func deploy(t *testing.T, data *os.Root, release string) (notices string) {
	files, said := newRoot(t), &strings.Builder{}
	edit(t, files, "up", release)
	require.NoError(t, Job{Bundle: release, Persist: []string{"/app/up"}}.do(files, data, nil, said))
	return said.String()
}

func TestAReleaseNeverUndoesWhatTheAppDid(t *testing.T) {
	for name, c := range map[string]struct{ first, app, second, want, aside string }{
		"added":            {"a=1", "own=x", "a=1 b=2 d/c=3", "a=1 b=2 d/c=3 own=x", ""},
		"updated":          {"a=1 old=1", "d/own=x", "a=2", "a=2 d/own=x old=1", ""},
		"deleted":          {"a=1", "-a", "a=1 b=2", "b=2", ""},
		"deleted, newer":   {"a=1", "-a", "a=2", "", "a=2"},
		"both changed":     {"a=1", "a=x", "a=2", "a=x", "a=2"},
		"only the app":     {"a=1", "a=x", "a=1 d/b=2", "a=x d/b=2", ""},
		"foreign journal":  {"db=1", "db=x", "db=1 db-wal=2", "db=x", "db-wal=2"},
		"stray journal":    {"", "db=x", "db-wal=2 dbx=3", "db=x dbx=3", "db-wal=2"},
		"under a journal":  {"db=1", "db-wal=x", "db=2", "db=1 db-wal=x", "db=2"},
		"file for folder":  {"", "d=x", "d/e/a=1", "d=x", "d/e/a=1"},
		"folder for file":  {"", "a/b=x", "a=1", "a/b=x", "a=1"},
		"only placeholder": {".keep= d/.gitignore=*", "", ".gitkeep=", "", ""},
	} {
		t.Run(name, func(t *testing.T) {
			data := newRoot(t)
			require.Empty(t, deploy(t, data, c.first))
			edit(t, data, persisted, c.app)
			require.Equal(t, c.aside != "", deploy(t, data, c.second) != "")
			require.Empty(t, deploy(t, data, c.second))
			require.Equal(t, c.want, contents(data, persisted))
			require.Equal(t, c.aside, contents(data, aside))
			require.Equal(t, name == "only placeholder", contents(data, ".persisted") == "")
		})
	}
}

func TestAFileStaysTheAppsAfterAReleaseHasHadACopyOfIt(t *testing.T) {
	for _, first := range []string{"notes=empty", ""} {
		data := newRoot(t)
		deploy(t, data, first)
		edit(t, data, persisted, "notes=real")
		require.Empty(t, deploy(t, data, "notes=real"))
		require.NotEmpty(t, deploy(t, data, "notes=empty"))
		require.Equal(t, "notes=real", contents(data, persisted))
	}
}

func TestAFileThatIsOpenForWritingKeepsItsPlace(t *testing.T) {
	for _, c := range []struct {
		app, second string
		flag        int
		want        string
	}{
		{"", "db=2", os.O_RDWR, "db=1"},
		{"", "db=1 db-wal=2", os.O_RDWR, "db=1"},
		{"db=x", "db=x", os.O_RDWR, "db=x"},
		{"", "db=2", os.O_RDONLY, "db=2"},
	} {
		data := newRoot(t)
		deploy(t, data, "db=1")
		edit(t, data, persisted, c.app)
		held, err := data.OpenFile(persisted+"/db", c.flag, 0)
		require.NoError(t, err)
		require.Equal(t, c.flag == os.O_RDWR, deploy(t, data, c.second) != "")
		require.Equal(t, c.want, contents(data, persisted))
		require.NoError(t, held.Close())
		if c.app != "" {
			deploy(t, data, "db=1")
			require.Equal(t, c.want, contents(data, persisted), "after a rollback")
		}
	}
}

func TestRandomReleasesLoseNoFileOfEitherSide(t *testing.T) {
	random, names := rand.New(rand.NewPCG(1, 2)), strings.Fields("a b c d/a d/b d/e/a")
	data, own, shipped := newRoot(t), map[string]string{}, map[string]string{}
	for step := range 60 {
		name, text := names[random.IntN(len(names))], fmt.Sprint(step)
		if random.IntN(4) == 0 {
			edit(t, data, persisted, name+"="+text)
			own[name] = text
			continue
		}
		shipped[name] = text
		var release string
		for name, text := range shipped {
			release += " " + name + "=" + text
		}
		deploy(t, data, release)
		for name, text := range own {
			require.Contains(t, strings.Fields(contents(data, persisted)), name+"="+text)
		}
		require.Contains(t, strings.Fields(contents(data, persisted)+" "+contents(data, aside)), name+"="+text)
	}
}

func TestScratchAndAWorkingFolderAreMadeForEachStart(t *testing.T) {
	files, data, temp := newRoot(t), newRoot(t), newRoot(t)
	edit(t, files, "var/cache", "a=1 d/b=2")
	job := Job{OwnRoot: true, Scratch: []string{"/var/cache"}, WorkDir: "/data/my/work"}
	require.NoError(t, job.do(files, data, temp, nil))
	require.Equal(t, "a=1 d/b=2", contents(temp, ".scratch/var/cache"))
	require.DirExists(t, data.Name()+"/my/work")
	require.NoError(t, Job{WorkDir: "/tmp/my/work"}.do(files, data, temp, nil))
	require.DirExists(t, temp.Name()+"/my/work")

	require.NoError(t, os.Truncate(files.Name()+"/var/cache/a", maxScratchBytes+1))
	require.ErrorContains(t, job.do(files, data, newRoot(t), nil), "over 64 MiB in /var/cache")
}
