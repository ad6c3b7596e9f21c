package oci

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	litter    = "root/.bashrc=x root/anaconda-ks.cfg=x root/.npm/log=x root/.cache/pip/a=x home/web/app/main=x "
	rootsLine = "etc/passwd=root:x:0:0::/root:/bin/sh "
	websLine  = "etc/passwd=web:x:7:7::/home/web:/bin/sh "
)

func homeOf(t *testing.T, user, files, named, used string, writable ...string) (string, error) {
	image := imageOf(t, litter+files)
	image.Env, image.config.User, image.WorkDir, image.Writable = map[string]string{}, user, "/home/web/app", writable
	if named != "" {
		image.Env["HOME"] = named
	}
	require.NoError(t, image.Flatten())
	err := image.ChooseHome(used, io.Discard)
	return image.Env["HOME"], err
}

func TestAHomeCountsOnlyIfSomethingIsInstalledThere(t *testing.T) {
	for _, c := range []struct{ user, files, volume, want string }{
		{"", rootsLine, "/store", ""},
		{"", rootsLine + "root/.local/lib/a.py=x", "/store", "/root"},
		{"", rootsLine + "root/nltk_data/words=x", "/store", "/root"},
		{"", rootsLine + "root/.cache/ms-playwright/chrome=x", "/store", "/root"},
		{"web:staff", websLine + "root/.local/a=x", "/store", ""},
		{"7", websLine + "home/web/.gem/a=x", "/store", "/home/web"},
		{"web", websLine, "/home/web/.shop", "/home/web"},
		{"web", websLine, "/home/web/app/uploads", ""},
	} {
		home, err := homeOf(t, c.user, c.files, "", "", c.volume)
		require.NoError(t, err)
		require.Equal(t, c.want, home, c)
	}
}

func TestAHomeWithTheAppsFilesNeverMovesByItself(t *testing.T) {
	home, err := homeOf(t, "web", websLine+"home/web/.npmrc=x", "", "/data")
	require.NoError(t, err)
	require.Empty(t, home, "which is /data")

	home, err = homeOf(t, "web", websLine, "", "/home/web")
	require.NoError(t, err)
	require.Equal(t, "/home/web", home)

	_, err = homeOf(t, "web", websLine, "/home/web", "/data")
	require.ErrorContains(t, err, "-e HOME=/data")
	_, err = homeOf(t, "web", websLine, "/data/", "/data")
	require.NoError(t, err)
}
