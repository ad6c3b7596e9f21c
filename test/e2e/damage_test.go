package e2e

import (
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/test/harness"
)

func TestUnusableImageGivesAColdStart(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{NodeFlags: []string{"--no-standby"}}) // or the other copy would heal it
	deployProbe(t, c, "probe")
	last := readVisit(t, c.GetPatiently(c.Nodes[0], "probe", "/visit"))
	images := filepath.Join(c.Owner("probe").Dir, "images", string(c.Status("probe").ID))

	for _, damage := range []struct {
		name  string
		parts []app.Part
		do    func(path string, size int64) error
	}{
		{"missing", app.Parts, func(path string, _ int64) error { return os.Remove(path) }},
		{"truncated", app.Parts, func(path string, size int64) error { return os.Truncate(path, size/2) }},
		{"bit-flipped", app.Parts, flipABitInEveryPage},
		{"bit-flipped database", []app.Part{app.DB}, flipABitInEveryPage},
	} {
		c.Sleep("probe")
		for _, part := range damage.parts {
			require.Positive(t, eachFile(t, filepath.Join(images, string(part)), damage.do), damage.name)
		}
		began := time.Now()
		reply := c.GetPatiently(c.Nodes[1], "probe", "/visit")
		require.Less(t, time.Since(began), 10*time.Second, damage.name)
		got, want := readVisit(t, reply), last.next()
		want.Boot, want.Memory, want.Session = got.Boot, 1, got.Session // the app restarts with a database that boots
		if len(damage.parts) > 1 {
			want.Cache = 1
		}
		require.Equal(t, want, got, damage.name)
		for _, part := range damage.parts {
			require.EqualValues(t, "cold", c.Status("probe").Details[part].Origin, "%s: %s", damage.name, part)
		}
		last = got
	}
	wakeAndVisit(t, c, "probe", 2, last)
}

// A page that is damaged deep in an image is found only when the app touches it.
func TestLateDamageNeverGivesAWrongAnswer(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{NodeFlags: []string{"--no-standby"}})
	deployProbe(t, c, "probe")
	last := readVisit(t, c.GetPatiently(c.Nodes[0], "probe", "/visit"))
	c.Sleep("probe")
	images := filepath.Join(c.Owner("probe").Dir, "images", string(c.Status("probe").ID), string(app.Web))
	eachFile(t, images, func(path string, size int64) error {
		if size < 8<<20 {
			return nil
		}
		return flipBits(path, 1<<20, 1<<20)
	})

	began := time.Now()
	c.Eventually("the app answers", func() bool {
		reply := c.Get(c.Nodes[1], "probe", "/heap")
		if reply.Header.Get("Tidewell-Error") == "" {
			require.Equal(t, probeRecords, reply.Body)
		}
		return reply.Status == http.StatusOK
	})
	require.Less(t, time.Since(began), 10*time.Second)
	got := readVisit(t, c.Get(c.Nodes[1], "probe", "/visit"))
	require.NotEqual(t, last.Boot, got.Boot)
	require.Equal(t, last.Rows+1, got.Rows)
}

func eachFile(t *testing.T, dir string, do func(path string, size int64) error) (count int) {
	require.NoError(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		info, err := entry.Info()
		if count++; err != nil {
			return err
		}
		return do(path, info.Size())
	}))
	return count
}

func flipABitInEveryPage(path string, _ int64) error { return flipBits(path, 40, 4096) }

func flipBits(path string, first, gap int) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	for at := first; at < len(content); at += gap {
		content[at] ^= 4
	}
	return os.WriteFile(path, content, 0o600)
}
