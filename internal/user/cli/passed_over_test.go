package cli

import (
	"os"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"

	"tidewell/internal/user/detect"
)

func TestFilesThatADeployPassesOverAreNamed(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, os.CopyFS(dir, fstest.MapFS{
		"package.json": {Data: []byte(`{"scripts": {"start": "node a.js"}}`)}, "a.js": {}, ".env.local": {}, "Procfile.txt": {}, "Procfile.dev": {},
	}))
	found, err := detect.Folder(dir, detect.Given{})
	require.NoError(t, err)
	var p project
	notices := passedOver(dir, p, found)
	require.Len(t, notices, 2)
	require.Contains(t, notices[0], ".env.local")
	require.Contains(t, notices[1], "Procfile.txt")

	p.config.Exclude = []string{"!/.env.local"}
	require.NoError(t, os.WriteFile(dir+"/Procfile", nil, 0o600))
	require.Empty(t, passedOver(dir, p, found))
}
