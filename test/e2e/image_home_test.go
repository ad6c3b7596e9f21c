package e2e

import (
	"path/filepath"
	"testing"

	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

func anImageKeepsItsHomeThroughAMaintenancePage(t *testing.T, c *harness.Cluster, app string) {
	saved := filepath.Join(harness.TempDir(t), "shop.tar")
	image, err := mutate.Config(
		withLayer(t, empty.Image, map[string]string{"serve": imageApp(t), "etc/passwd": "root:x:0:0::/root:/bin/sh\n", "root/.shop/page": "orders"}),
		v1.Config{Entrypoint: []string{"/serve"}, WorkingDir: "/", Volumes: map[string]struct{}{"/root/.shop": {}}})
	require.NoError(t, err)
	require.NoError(t, tarball.WriteToFile(saved, name.MustParseReference("shop"), image))
	c.Tidewell("deploy", app, "--image", saved)
	require.Equal(t, "/root", c.Get(c.Nodes[0], app, "/home").Body)
	c.Deploy(app, harness.Folder(t, map[string]string{"index.html": "back soon"}))
	c.Tidewell("deploy", app, "--image", saved)
	require.Equal(t, "/root", c.Get(c.Nodes[0], app, "/home").Body)
}
