package e2e

import (
	"archive/tar"
	"bytes"
	"io"
	"log"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/google/go-containerregistry/pkg/name"
	"github.com/google/go-containerregistry/pkg/registry"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

func withLayer(t *testing.T, base v1.Image, files map[string]string) v1.Image {
	var archive bytes.Buffer
	entries := tar.NewWriter(&archive)
	for path, content := range files {
		require.NoError(t, entries.WriteHeader(&tar.Header{Name: path, Mode: 0o755, Size: int64(len(content))}))
		_, _ = io.WriteString(entries, content)
	}
	require.NoError(t, entries.Close())
	layer, err := tarball.LayerFromOpener(func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(archive.Bytes())), nil })
	require.NoError(t, err)
	image, err := mutate.AppendLayers(base, layer)
	require.NoError(t, err)
	return image
}

func imageApp(t *testing.T) string {
	dir := harness.TempDir(t)
	build := exec.Command("go", "build", "-ldflags=-s", "-o", dir, "./testdata/imageapp")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	require.NoError(t, build.Run())
	program, err := os.ReadFile(filepath.Join(dir, "imageapp"))
	require.NoError(t, err)
	return string(program)
}

func imageBringsItsOwnRoot(t *testing.T, c *harness.Cluster, app string) {
	dir := harness.TempDir(t)
	first, err := mutate.Config(
		withLayer(t, empty.Image, map[string]string{"opt/bin/serve": imageApp(t), "srv/page": "first", "srv/removed": ""}),
		v1.Config{Entrypoint: []string{"serve"}, Cmd: []string{"arg"}, Env: []string{"PATH=/opt/bin", "A=image", "B=image"}, WorkingDir: "/srv"})
	require.NoError(t, err)
	server := httptest.NewServer(registry.New(registry.Logger(log.New(io.Discard, "", 0))))
	defer server.Close()
	tag, err := name.NewTag(server.Listener.Addr().String() + "/site:2")
	require.NoError(t, err)

	saved := filepath.Join(dir, "site.tar")
	require.NoError(t, tarball.WriteToFile(saved, tag, first))
	seeded := filepath.Join(dir, "seeded.tar")
	require.NoError(t, tarball.WriteToFile(seeded, tag, withLayer(t, first, map[string]string{"data/seed": "rows"})))
	require.Contains(t, c.Refused("deploy", app, "--image", seeded), "files in /data")
	c.Tidewell("deploy", app, "--image", saved, "-e", "B=user")
	require.Equal(t, "1 first [arg] imageuser true false", c.Get(c.Nodes[1], app, "/").Body)

	require.Contains(t, c.Refused("deploy", app, "--image", tag.String()), "open image")
	require.NoError(t, remote.Write(tag, withLayer(t, first, map[string]string{"srv/page": "second", "srv/.wh.removed": ""})))
	c.Tidewell("deploy", app, "--image", tag.String())
	require.Equal(t, "1 second [arg] imageuser false false", c.Get(c.Nodes[1], app, "/").Body)
	c.Sleep(app)
	require.Equal(t, "2 second [arg] imageuser false false", c.Get(c.Nodes[2], app, "/").Body)

	c.Tidewell("backup", app, filepath.Join(dir, "backup")) // with the node's tools, as the image has none
	require.Contains(t, c.Refused("deploy", app, "--image", seeded), "--hide /data")
	c.Tidewell("deploy", app, "--image", seeded, "--hide", "/data")

	prepared, err := mutate.Config(withLayer(t, first, map[string]string{"tmp/site/page": "prepared"}),
		v1.Config{Entrypoint: []string{"/opt/bin/serve"}, WorkingDir: "/tmp/site"})
	require.NoError(t, err)
	require.NoError(t, tarball.WriteToFile(saved, tag, prepared))
	c.Tidewell("deploy", app, "--image", saved)
	c.Sleep(app)
	reply := c.Get(c.Nodes[1], app, "/")
	require.Equal(t, "image", reply.Wake())
	require.Contains(t, reply.Body, "prepared")

	stored, err := mutate.Config(withLayer(t, first, map[string]string{"data/site/page": "seeded", "var/lib/site/page": "stored"}),
		v1.Config{Entrypoint: []string{"/opt/bin/serve"}, WorkingDir: "/data/site", Volumes: map[string]struct{}{"/data": {}, "/var/lib/site": {}, "/run/site": {}}})
	require.NoError(t, err)
	require.NoError(t, tarball.WriteToFile(saved, tag, stored))
	c.Tidewell("deploy", app, "--image", saved)
	c.Sleep(app)
	reply = c.Get(c.Nodes[2], app, "/")
	require.Equal(t, "image", reply.Wake())
	require.Contains(t, reply.Body, "seeded")
	require.Equal(t, "[/data/site]", c.Get(c.Nodes[2], app, "/data").Body, "its other volumes are not for it to serve or sweep")
	require.Equal(t, "[/data/site]", c.Tidewell("run", app, "--", "/opt/bin/serve", "list"), "nor for a cron line")
	kept, err := exec.Command("tar", "-xOf", filepath.Join(backUp(t, c, app), "data.tar"), "./.persisted/var/lib/site/page").Output()
	require.NoError(t, err)
	require.Equal(t, "stored", string(kept))

	inTemp, err := mutate.Config(withLayer(t, first, map[string]string{"tmp/a/store/page": "shipped", "tmp/a/beside": ""}),
		v1.Config{Entrypoint: []string{"/opt/bin/serve"}, WorkingDir: "/tmp/a/store", Volumes: map[string]struct{}{"/tmp/a/store": {}}})
	require.NoError(t, err)
	require.NoError(t, tarball.WriteToFile(saved, tag, inTemp))
	c.Tidewell("deploy", app, "--image", saved)
	require.Contains(t, c.Get(c.Nodes[1], app, "/append").Body, " shipped+ ")
	c.Sleep(app)
	reply = c.Get(c.Nodes[2], app, "/append")
	require.Equal(t, "image", reply.Wake())
	c.Tidewell("restart", app)
	require.Contains(t, c.Get(c.Nodes[1], app, "/").Body, " shipped++ ")
}
