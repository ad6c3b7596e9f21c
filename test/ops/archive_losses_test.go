package ops

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/front/client"
	"tidewell/test/harness"
)

// awaitDomains waits for a roster in which shop has so many.
func awaitDomains(c *harness.Cluster, count int) {
	c.Eventually("the domains are archived", func() bool {
		listing, _ := c.API(c.Live()).ListArchive(c.Context(), client.ArchiveSource{App: "shop"})
		return len(listing.Apps) == 1 && len(listing.Apps[0].Domains) == count
	})
}

func flipLastBit(t *testing.T, pattern ...string) {
	paths, _ := filepath.Glob(filepath.Join(pattern...))
	require.NotEmpty(t, paths)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		content[len(content)-1] ^= 1
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
}

func TestAnArchiveOfTheLastReleaseRestoresAndARepeatUndoesNothing(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"62b2aab3", "53947997"} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			restoreTwiceFrom(t, harness.BinaryAt(t, release))
		})
	}
}

func restoreTwiceFrom(t *testing.T, earlier string) {
	old, archive := startArchiving(t, harness.Options{Nodes: 1, Binary: earlier})
	old.Deploy("blog", harness.Folder(t, map[string]string{"Procfile": "web: true"}), "--no-start")
	token := old.Tidewell("tokens", "create", "ci", "--app", "shop")
	old.Tidewell("domains", "add", "shop", "shop.example")
	archiveWord(old, "first")
	archiveWord(old, "second")
	awaitArchived(old, "blog")
	awaitDomains(old, 1)
	old.Kill()

	c := harness.Start(t, harness.Options{Nodes: 1, NodeFlags: []string{"--archive-key-file", keyFile(t, "right")}})
	c.Tidewell("restore-cluster", "--from", archive)
	require.Equal(t, "word-first word-second", wordsOf(c, "shop"))
	require.Empty(t, c.Status("shop").Account)
	limited := client.New(c.Live().API, token)
	defer limited.Close()
	_, err := limited.Status(c.Context(), "shop")
	require.NoError(t, err)

	c.Tidewell("tokens", "revoke", "ci")
	c.Tidewell("domains", "remove", "shop", "shop.example")
	c.Tidewell("destroy", "blog", "--yes")
	c.Tidewell("restore-cluster", "--from", archive)
	_, err = limited.Status(c.Context(), "shop")
	require.ErrorContains(t, err, "revoked")
	require.NotContains(t, c.Tidewell("domains", "list", "shop"), "shop.example")
	require.NotContains(t, c.Tidewell("ls"), "blog")
}

func TestEveryAppThatHadANameCanBeRestored(t *testing.T) {
	t.Parallel()
	c, _ := startArchiving(t, harness.Options{Nodes: 1})
	archiveWord(c, "real")
	first := string(c.Status("shop").ID)
	c.Tidewell("destroy", "shop", "--yes")
	c.Deploy("shop", harness.Folder(t, map[string]string{"Procfile": "web: true"}), "--no-start")
	awaitArchived(c, "shop")
	c.Tidewell("destroy", "shop", "--yes")
	require.Contains(t, c.Tidewell("restore-cluster", "--app", "shop", "--as", "blank"), first)
	require.Contains(t, c.Tidewell("restore-cluster", "--list"), first)
	c.Tidewell("restore-cluster", "--app", first)
	require.Equal(t, "word-real", wordsOf(c, "shop"))
}

func TestAWaitingPointIsUploadedByTheNextHome(t *testing.T) {
	t.Parallel()
	c, archive := startArchiving(t, harness.Options{})
	archiveWord(c, "first")
	require.NoError(t, os.Rename(archive, archive+".away"))
	c.Tidewell("run", "shop", "touch", "/data/word-waiting")
	c.Tidewell("mark", "shop", "waiting")
	c.Tidewell("move", "shop", c.Others(c.Owner("shop"))[0].Name)
	require.NoError(t, os.Rename(archive+".away", archive))
	awaitArchived(c, "shop")
	require.Equal(t, "word-first word-waiting", restoredWords(c, "copy"))
}

func TestADamagedReleaseIsMendedBeforeItIsArchived(t *testing.T) {
	t.Parallel()
	c, archive := startArchiving(t, harness.Options{})
	archiveWord(c, "first")
	flipLastBit(t, c.Owner("shop").Dir, "releases/*/*/archive.tar.zst")
	files, _ := filepath.Glob(filepath.Join(archive, "*/files"))
	require.NoError(t, os.RemoveAll(files[0]))
	archiveWord(c, "second")
	c.Kill()
	c = harness.Start(t, harness.Options{Nodes: 1, NodeFlags: []string{"--archive-key-file", keyFile(t, "right")}})
	c.Tidewell("restore-cluster", "--from", archive)
	require.Equal(t, "word-first word-second", wordsOf(c, "shop"))
}

// crashAfterAWrite leaves an app that no node will boot ahead, with a write that no point has.
func crashAfterAWrite(t *testing.T) *harness.Cluster {
	c, _ := startArchiving(t, harness.Options{Nodes: 1})
	c.Deploy("idle", harness.Folder(t, map[string]string{"Procfile": "web: true"}), "--no-start")
	awaitArchived(c, "idle")
	c.Tidewell("run", "idle", "sh", "-c", "touch /data/word-last && sync /data")
	c.Nodes[0].Kill()
	c.Restart(c.Nodes[0])
	return c
}

func TestWritesThatACrashLeftWithoutAPointCountAsLag(t *testing.T) {
	t.Parallel()
	c := crashAfterAWrite(t)
	c.Eventually("the node knows what is stored", func() bool { return c.Status("idle").Archive.Point != 0 })
	require.Positive(t, c.Status("idle").Archive.Lag)
}

func TestWhatTheStoreLosesIsUploadedAgainOnceStatusIsAsked(t *testing.T) {
	t.Parallel()
	c, archive := startArchiving(t, harness.Options{Nodes: 1})
	archiveWord(c, "first")
	c.Sleep("shop")
	awaitArchived(c, "shop")
	folders, _ := filepath.Glob(filepath.Join(archive, "*/apps/shop.*"))
	require.NoError(t, os.Rename(folders[0], filepath.Join(harness.TempDir(t), "gone")))
	c.Eventually("it is stored again", func() bool {
		links, _ := filepath.Glob(filepath.Join(folders[0], "*.link"))
		return c.Status("shop").Archive.Lag == 0 && len(links) > 0
	})
	require.Equal(t, "word-first", restoredWords(c, "copy"))
}

func TestATokenKeepsItsNamesThroughARestoreThatIsCutShort(t *testing.T) {
	t.Parallel()
	old, archive := startArchiving(t, harness.Options{Nodes: 1})
	token := old.Tidewell("tokens", "create", "ci", "--app", "shop,preview")
	old.Tidewell("fork", "shop", "preview")
	old.Tidewell("destroy", "preview", "--yes")
	old.Tidewell("domains", "add", "shop", "shop.example")
	archiveWord(old, "first")
	awaitDomains(old, 1)
	old.Kill()

	c := harness.Start(t, harness.Options{Nodes: 1, Faults: true, NodeFlags: []string{"--archive", archive, "--archive-key-file", keyFile(t, "right")}})
	killWhileRestoring(c)
	_, err := c.API(c.Live()).UnarchiveTokens(c.Context(), client.ArchiveSource{}) // as the verb does if another node has died
	require.NoError(t, err)
	require.Contains(t, c.Refused("restore-cluster"), "cut short")
	c.Tidewell("restore-cluster")
	fork := c.Command("fork", "shop", "preview")
	fork.Env = append(fork.Env, "TIDEWELL_TOKEN="+token)
	output, err := fork.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestAnAppWithoutHistoryIsArchived(t *testing.T) {
	t.Parallel()
	c, archive := startArchiving(t, harness.Options{Nodes: 1})
	c.Deploy("shop", harness.Folder(t, map[string]string{"Procfile": "web: true"}), "--no-start", "--history", "none")
	for _, word := range []string{"a", "b", "c", "d"} {
		c.Tidewell("run", "shop", "touch", "/data/word-"+word)
		c.Sleep("shop")
		require.Empty(t, c.Status("shop").Archive.Failure)
		awaitArchived(c, "shop")
	}
	require.Equal(t, "word-a word-b word-c word-d", restoredWords(c, "copy"))
	whole, _ := filepath.Glob(filepath.Join(archive, "*/apps/shop.*", fmt.Sprint(c.Status("shop").Archive.Point, "-0-*")))
	require.Empty(t, whole, "more than the changes were sent")
	history, err := c.API(c.Live()).History(c.Context(), "shop")
	require.NoError(t, err)
	require.LessOrEqual(t, len(history.Points), 2)
	require.Contains(t, c.Refused("mark", "shop", "now"), "keeps no history")
	require.Contains(t, c.Refused("rewind", "shop", "--yes", "--to", fmt.Sprint(c.Status("shop").Archive.Point)), "keeps no history")
}

func TestARestoreGoesByTheLastWordOnADomain(t *testing.T) {
	t.Parallel()
	c, _ := startArchiving(t, harness.Options{Nodes: 1})
	for _, host := range []string{"back.example", "gone.example"} {
		c.Tidewell("domains", "add", "shop", host)
	}
	awaitArchived(c, "shop")
	awaitDomains(c, 2)
	first := string(c.Status("shop").ID)
	c.Tidewell("destroy", "shop", "--yes")
	c.Tidewell("restore-cluster", "--app", first)
	c.Tidewell("domains", "remove", "shop", "gone.example")
	c.Tidewell("domains", "remove", "shop", "back.example")
	c.Tidewell("domains", "add", "shop", "back.example")
	c.Tidewell("destroy", "shop", "--yes")
	c.Tidewell("restore-cluster", "--app", first)
	hosts := c.Tidewell("domains", "list", "shop")
	require.NotContains(t, hosts, "gone.example")
	require.Contains(t, hosts, "back.example")
}

func TestARestoredTokenDoesNotCoverANamesNextOwner(t *testing.T) {
	t.Parallel()
	old, archive := startArchiving(t, harness.Options{Nodes: 1})
	site := harness.Folder(t, map[string]string{"index.html": "hello"})
	old.Deploy("blog", site, "--cpus", "1")
	token := old.Tidewell("tokens", "create", "ci", "--app", "shop,blog,planned")
	old.Tidewell("destroy", "blog", "--yes")
	old.Tidewell("domains", "add", "shop", "shop.example")
	awaitArchived(old, "shop")
	awaitDomains(old, 1)
	old.Kill()

	c := harness.Start(t, harness.Options{Nodes: 1, NodeFlags: []string{"--archive-key-file", keyFile(t, "right")}})
	c.Tidewell("restore-cluster", "--from", archive, "--app", "shop")
	c.Tidewell("destroy", "shop", "--yes")
	_, err := c.API(c.Live()).UnarchiveTokens(c.Context(), client.ArchiveSource{From: archive})
	require.NoError(t, err)
	limited := client.New(c.Live().API, token)
	defer limited.Close()
	digest, err := limited.UploadFolder(c.Context(), site, nil, nil)
	require.NoError(t, err)
	_, err = limited.Deploy(c.Context(), "blog", client.Change{Code: &client.Code{Bundle: digest, Static: "pages"}, CPUs: new(2.0)}, t.Output())
	require.ErrorContains(t, err, "ceiling", "the destroyed app's comes back with the token")
	for _, name := range []string{"planned", "blog", "shop"} {
		c.Deploy(name, site)
		if _, err = limited.Status(c.Context(), name); name == "planned" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "made for another app", name)
		}
	}
}

func TestTheUploadAfterACrashRemovesTheOneThatWasCutShort(t *testing.T) {
	t.Parallel()
	c, archive := startArchiving(t, harness.Options{Nodes: 1})
	awaitArchived(c, "shop")
	folders, _ := filepath.Glob(filepath.Join(archive, "*/apps/shop.*"))
	require.Len(t, folders, 1)
	c.Nodes[0].Kill()
	pending, written := filepath.Join(folders[0], ".9-1-1.data7"), time.Now().Add(-time.Hour) // too young for the daily sweep
	require.NoError(t, os.WriteFile(pending, []byte("half"), 0o600))
	require.NoError(t, os.Chtimes(pending, written, written))
	c.Restart(c.Nodes[0])
	c.Tidewell("run", "shop", "touch", "/data/word-later")
	c.Tidewell("mark", "shop", "later")
	awaitArchived(c, "shop")
	c.Eventually("the unfinished upload is gone", func() bool {
		_, err := os.Stat(pending)
		return os.IsNotExist(err)
	})
	require.Equal(t, "word-later", restoredWords(c, "copy"))
}
