package furnish

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"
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

func run(t *testing.T, data *os.Root, release string, job Job) (notices string, _ error) {
	files, said := newRoot(t), &strings.Builder{}
	edit(t, files, "up", release)
	if job.Bundle = release; job.Persist == nil {
		job.Persist = []string{"/app/up"}
	}
	err := job.do(files, data, nil, said)
	return said.String(), err
}

func start(t *testing.T, data *os.Root, release string, standing Standing) (notices string) {
	notices, err := run(t, data, release, Job{Standing: standing, Alone: true})
	require.NoError(t, err)
	return notices
}

func deploy(t *testing.T, data *os.Root, release string) (notices string) {
	return start(t, data, release, OnTrial) + start(t, data, release, Current)
}

func TestAReleaseNeverUndoesWhatTheAppDid(t *testing.T) {
	for name, c := range map[string]struct{ first, app, second, want, aside string }{
		"added":            {"a=1", "own=x", "a=1 b=2 d/c=3", "a=1 own=x", "b=2 d/c=3"},
		"updated":          {"a=1 old=1", "d/own=x", "a=2", "a=1 d/own=x old=1", "a=2"},
		"deleted":          {"a=1", "-a", "a=1 b=2", "", "b=2"},
		"deleted, newer":   {"a=1", "-a", "a=2", "", "a=2"},
		"both changed":     {"a=1", "a=x", "a=2", "a=x", "a=2"},
		"only the app":     {"a=1", "a=x", "a=1 d/b=2", "a=x", "d/b=2"},
		"foreign journal":  {"db=1", "db=x", "db=1 db-wal=2", "db=x", "db-wal=2"},
		"copy's journal":   {"", "db=x", "db=x db-wal=2", "db=x", "db-wal=2"},
		"stray journal":    {"", "db=x", "db-wal=2 dbx=3", "db=x", "db-wal=2 dbx=3"},
		"under a journal":  {"db=1", "db-wal=x", "db=2", "db=1 db-wal=x", "db=2"},
		"in subfolders":    {"snap/a=1 wal/a=1", "wal/a=x", "snap/a=2 wal/a=2", "snap/a=1 wal/a=x", "snap/a=2 wal/a=2"},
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

func TestAnUnwrittenFolderFollowsTheRelease(t *testing.T) {
	data := newRoot(t)
	deploy(t, data, "db=1 db-wal=1 d/a=1 \xff=1")
	require.NoError(t, data.Mkdir(persisted+"/made", 0o755))
	require.Contains(t, deploy(t, data, "d=2 db=2"), "/app/up/db-wal")
	require.Equal(t, "d=2 db=2", contents(data, persisted))
	require.DirExists(t, path.Join(data.Name(), persisted, "made"))
	require.Equal(t, "d/a=1 db-wal=1 \xff=1", contents(data, ".persisted/.from-earlier-release/app/up"))

	require.Empty(t, deploy(t, data, ".keep="))
	require.Equal(t, "d=2 db=2", contents(data, persisted), "a release with no file there takes none away")
}

func TestAFolderStillFollowsOnceItsParentIsPersisted(t *testing.T) {
	data := newRoot(t)
	_, err := run(t, data, "d/a=1", Job{Persist: []string{"/app/up/d"}, Alone: true})
	require.NoError(t, err)
	deploy(t, data, "b=2 d/a=2")
	require.Equal(t, "b=2 d/a=2", contents(data, persisted))
}

func TestNoFileChangesWhileAnotherProgramHasTheVolume(t *testing.T) {
	data := newRoot(t)
	deploy(t, data, "db=1")
	for release, want := range map[string]error{"db=2": ErrNotAlone, "db=1 db-wal=2": ErrNotAlone, "db=1 .keep=": nil} {
		_, err := run(t, data, release, Job{Standing: OnTrial})
		require.ErrorIs(t, err, want)
		start(t, data, release, Other)
		require.Equal(t, "db=1", contents(data, persisted))
	}
}

func TestAFailedDeployLeavesTheFolderAsItWas(t *testing.T) {
	for _, first := range []string{"", "a=1 old=1"} {
		data := newRoot(t)
		deploy(t, data, first)
		start(t, data, "a=2 d/new=2", OnTrial)
		edit(t, data, persisted, "a=x d/log=y")
		require.Contains(t, start(t, data, "a=2 d/new=2", Failed), "/app/up/d/log")
		require.Equal(t, first, contents(data, persisted))
		require.Equal(t, "a=x d/log=y", contents(data, ".persisted/.from-failed-deploy/app/up"))
		deploy(t, data, "a=3")
		require.Equal(t, "a=3", contents(data, persisted), "it is not the app's for that")
	}
}

func TestWritesAfterAnUndecidedTrialStayInPlace(t *testing.T) {
	data := newRoot(t)
	deploy(t, data, "a=1")
	start(t, data, "a=2", OnTrial)
	edit(t, data, persisted, "own=x")
	start(t, data, "a=3", OnTrial)
	start(t, data, "a=3", Failed)
	require.Equal(t, "a=2 own=x", contents(data, persisted))
}

func TestADeployCanBeCutAtEveryStep(t *testing.T) {
	const first, second = "a=1 b=1 d/old=1", "a=2 b=1 e/new=2"
	defer func() { cut = func() {} }()
	for _, c := range []struct {
		outcome Standing
		then    string
	}{{Failed, first}, {Failed, second}, {Current, first}, {Current, second}} {
		for steps, wasCut := 0, true; wasCut; steps++ {
			data, left := newRoot(t), steps
			deploy(t, data, first)
			cut = func() {
				if left--; left == -1 {
					panic("cut")
				}
			}
			func() {
				defer func() { wasCut, cut = recover() == "cut", func() {} }()
				start(t, data, second, OnTrial)
				start(t, data, second, c.outcome)
			}()
			require.True(t, wasCut || steps > 15)
			start(t, data, c.then, Current)
			require.Equal(t, c.then, contents(data, persisted), "%+v, cut at step %d", c, steps)
			deploy(t, data, "a=3")
			require.Equal(t, "a=3", contents(data, persisted), "%+v, cut at step %d", c, steps)
		}
	}
}

func TestFoldersOfFormat5KeepTheirOwner(t *testing.T) {
	for _, c := range []struct{ there, preceded, want string }{
		{"a=1 b=1", "", "a=2 b=1"},
		{"a=1 b=1", "b", "a=1 b=1"},
		{"a=1 b=x", "", "a=1 b=x"},
		{"a=1", "", "a=1"},
		{"a=1 b=1 old=1", "", "a=1 b=1 old=1"},
		{"a=1 b=1 own=1", "", "a=1 b=1 own=1"},
	} {
		data, one := newRoot(t), fmt.Sprintf(`{"Size":1,"Digest":"%x"}`, sha256.Sum256([]byte("1")))
		edit(t, data, persisted, c.there)
		edit(t, data, ".persisted", fmt.Sprintf(`.record.json={"Merged":"v1","Brought":{%q:%s,%q:%[2]s,%[4]q:%[2]s},"Preceded":{%[5]q:true}}`,
			digestOf("/app/up/a"), one, digestOf("/app/up/b"), digestOf("/app/up/old"), digestOf("/app/up/"+c.preceded)))
		deploy(t, data, "a=2 b=1")
		require.Equal(t, c.want, contents(data, persisted))
	}
}

func TestRandomReleasesLoseNoFileOfEitherSide(t *testing.T) {
	names := strings.Fields("a b c d/a d/b d/e/a")
	for seed := range uint64(10) {
		random, data, shipped, isWritten := rand.New(rand.NewPCG(seed, 2)), newRoot(t), map[string]string{}, false
		for step := range 20 {
			name, text := names[random.IntN(len(names))], fmt.Sprint(step)
			if random.IntN(8) == 0 {
				edit(t, data, persisted, name+"="+text)
				isWritten = true
				continue
			}
			shipped[name] = name + "=" + text
			release, before := strings.Join(slices.Sorted(maps.Values(shipped)), " "), contents(data, persisted)
			outcome := []Standing{Current, Current, Failed}[random.IntN(3)]
			start(t, data, release, OnTrial)
			start(t, data, release, outcome)
			if isWritten {
				require.Contains(t, strings.Fields(contents(data, aside)), shipped[name])
			}
			if isWritten || outcome == Failed {
				release = before
			}
			require.Equal(t, release, contents(data, persisted), "seed %d, step %d", seed, step)
		}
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

func TestATrialThatWasNeverRecordedIsUndoneWhateverItWrote(t *testing.T) {
	for live, want := range map[string]string{"v1": "a=1", "v3": "a=2 log=x"} {
		data := newRoot(t)
		deploy(t, data, "a=1")
		_, err := run(t, data, "a=2", Job{Standing: OnTrial, Alone: true, Live: "v1"})
		require.NoError(t, err)
		edit(t, data, persisted, "log=x")
		_, err = run(t, data, "a=1", Job{Standing: Current, Alone: true, Live: live})
		require.NoError(t, err)
		require.Equal(t, want, contents(data, persisted))
	}
}

func TestAnUnwrittenFolderOfFormat5FollowsAReleaseThatDropsAFile(t *testing.T) {
	for live, want := range map[string]string{"a=1 b=1": "a=2", "a=1": "a=1 b=1"} {
		data, files, one := newRoot(t), newRoot(t), fmt.Sprintf(`{"Size":1,"Digest":"%x"}`, sha256.Sum256([]byte("1")))
		edit(t, files, "up", live)
		edit(t, data, persisted, "a=1 b=1")
		edit(t, data, ".persisted", fmt.Sprintf(`.record.json={"Merged":"v1","Brought":{%q:%s,%q:%[2]s}}`, digestOf("/app/up/a"), one, digestOf("/app/up/b")))
		_, err := run(t, data, "a=2", Job{Standing: OnTrial, Alone: true, liveFiles: files})
		require.NoError(t, err)
		require.Equal(t, want, contents(data, persisted))
	}
}

func smallVolume(t *testing.T) *os.Root {
	dir := t.TempDir()
	require.NoError(t, syscall.Mount("tmpfs", dir, "tmpfs", 0, "size=256k"))
	t.Cleanup(func() { _ = syscall.Unmount(dir, syscall.MNT_DETACH) })
	data, err := os.OpenRoot(dir)
	require.NoError(t, err)
	t.Cleanup(func() { _ = data.Close() })
	return data
}

func TestFilesThatCannotAllBePutAsideTakeNoRoom(t *testing.T) {
	data := smallVolume(t)
	edit(t, data, persisted, "own=x")
	large := strings.Repeat("x", 150<<10)
	_, err := run(t, data, "a="+large+" b="+large, Job{Standing: OnTrial})
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.Zero(t, len(contents(data, aside)))
}

func TestASecondFailureKeepsWhatTheFirstWrote(t *testing.T) {
	data := newRoot(t)
	deploy(t, data, "a=1")
	for _, written := range []string{"db=orders", "db=", "db/x=1"} {
		start(t, data, "a=2", OnTrial)
		edit(t, data, persisted, written)
		start(t, data, "a=2", Failed)
	}
	require.Equal(t, "db=orders", contents(data, ".persisted/.from-failed-deploy/app/up"))
	require.Equal(t, "db=", contents(data, ".persisted/.from-failed-deploy-2/app/up"))
	require.Equal(t, "db/x=1", contents(data, ".persisted/.from-failed-deploy-3/app/up"))
}

func TestTheCurrentReleaseStartsOnAFullVolumeAfterAFailedDeploy(t *testing.T) {
	data := smallVolume(t)
	deploy(t, data, "a=1")
	edit(t, data, persisted, "own=x")
	start(t, data, "a=2", OnTrial)
	require.ErrorIs(t, data.WriteFile("large", make([]byte, 1<<20), 0o644), syscall.ENOSPC)
	start(t, data, "a=1", Current)
	require.Equal(t, "a=1 own=x", contents(data, persisted))
}

func TestAFolderThatTheLiveReleaseLacksGetsItsFiles(t *testing.T) {
	data := newRoot(t)
	_, err := run(t, data, "a=1", Job{Standing: OnTrial, Alone: true, liveFiles: newRoot(t)})
	require.NoError(t, err)
	require.Equal(t, "a=1", contents(data, persisted))
}

func TestANewVolumeIsMadeAmongTheAppsFiles(t *testing.T) {
	files, data := newRoot(t), newRoot(t)
	edit(t, data, ".", "old/a=x taken=x")
	require.NoError(t, data.Symlink("/tmp", "linked"))
	edit(t, files, "data/store", "base=1")
	for _, volume := range []string{"new/deep", "old/new", "taken/new", "linked/new", "store/log"} {
		edit(t, files, "data/"+volume, "")
	}
	require.NoError(t, Job{OwnRoot: true, Persist: []string{"/data"}}.do(files, data, nil, &strings.Builder{}))
	require.DirExists(t, data.Name()+"/new/deep")
	require.DirExists(t, data.Name()+"/old/new")
	require.NoDirExists(t, data.Name()+"/store", "half of a store would pass for one")
}
