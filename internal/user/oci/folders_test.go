package oci

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAVolumeInTmpIsPersisted(t *testing.T) {
	image, notices := imageOf(t, "main=code"), &strings.Builder{}
	image.config.Volumes = map[string]struct{}{"/tmp": {}, "/tmp/store": {}}
	require.NoError(t, image.Flatten())
	persist, _ := image.Volumes(notices)
	require.Contains(t, notices.String(), "VOLUME /tmp cannot")
	require.Equal(t, []string{"/tmp/store"}, persist)
}

func TestVolumesBecomeWritableFolders(t *testing.T) {
	image := imageOf(t, "run/ var/run->../run srv/app/main=code data/seed=rows mnt/disk/ store->/mnt/disk")
	image.WorkDir = "/srv/app"
	image.config.Volumes = map[string]struct{}{"/data/db": {}, "/srv": {}, "/store/": {}, "/var/run/php": {}}
	require.NoError(t, image.Flatten())
	persist, scratch := image.Volumes(io.Discard)
	require.Equal(t, []string{"/data", "/store"}, persist)
	require.Equal(t, []string{"/var/run/php"}, scratch)
	for name, want := range map[string]string{"/store": "/mnt/disk", "/var/run/php": "/run/php", "a/b/": "/srv/app/a/b", "/store/../x": "/x"} {
		found, err := image.Folder(name)
		require.NoError(t, err)
		require.Equal(t, want, found)
	}
	_, err := image.Folder("main")
	require.ErrorContains(t, err, "only a folder")
	require.ErrorContains(t, image.Pack(io.Discard), "--persist /data")
	image.Writable = persist
	require.NoError(t, image.Pack(io.Discard))
}

func TestAVolumeWithinDataIsMade(t *testing.T) {
	image := imageOf(t, "main=code")
	image.config.Volumes = map[string]struct{}{"/data/uploads": {}}
	require.NoError(t, image.Flatten())
	image.Writable, _ = image.Volumes(io.Discard)
	require.Equal(t, []string{"/data"}, image.Writable)
	_, err := image.files.folder("/data/uploads", false)
	require.NoError(t, err)
	require.NoError(t, image.Pack(io.Discard))
}

func TestAnImageWithAsyncpgGetsAPlainURL(t *testing.T) {
	for name, want := range map[string]string{"asyncpg/pool.py": "1", "sqlalchemy/asyncpg.py": "", "trace/asyncpg/patch.py": ""} {
		image := imageOf(t, "site-packages/trace/__init__.py=x site-packages/"+name+"=x")
		image.Env = map[string]string{}
		require.NoError(t, image.Flatten())
		require.Equal(t, want, image.Env["TIDEWELL_PLAIN_DATABASE_URL"])
	}
}

func TestCodeInDataIsToldFromAVolumesFiles(t *testing.T) {
	for _, c := range []struct {
		workDir, volume string
		isCode          bool
	}{{"/data/app", "/data/logs", true}, {"/data", "/data/logs", true}, {"/data/app", "/data", false}, {"/data/logs", "/data/app", false}, {"/srv", "/data/logs", false}} {
		image := imageOf(t, "data/app/s.js=code srv/s.js=code")
		image.WorkDir, image.config.Volumes = c.workDir, map[string]struct{}{c.volume: {}}
		require.NoError(t, image.Flatten())
		require.Equal(t, c.isCode, image.HasCodeInData(), c)
	}
}

func TestAProgramInDataIsFoundByTheCommand(t *testing.T) {
	image := imageOf(t, "data/app/s.js=code data/app/serve=code data/app.db=rows data/kept/a.js=code")
	image.WorkDir, image.config.Volumes = "/data/app", map[string]struct{}{"/data/kept": {}}
	require.NoError(t, image.Flatten())
	for command, want := range map[string]string{"node s.js": "/data/app/s.js", "./serve": "/data/app/serve", "viewer /data/app.db": "", "node /data/kept/a.js": ""} {
		require.Equal(t, want, image.ProgramInData([]string{command}), command)
	}
}
