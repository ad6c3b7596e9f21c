//go:build long

package e2e

import (
	"image"
	"image/png"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

func TestNextJSKeepsItsPagesAndImagesUntilADeploy(t *testing.T) {
	t.Parallel()
	c, dir := harness.Start(t, harness.Options{}), copyOfTestdata(t, "nextjs")
	output, err := exec.Command("npm", "install", "--prefix", dir, "--prefer-offline", "--no-audit").CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.NoError(t, os.Mkdir(filepath.Join(dir, "public"), 0o755))
	photo, err := os.Create(filepath.Join(dir, "public/photo.png"))
	require.NoError(t, err)
	require.NoError(t, png.Encode(photo, image.NewGray(image.Rect(0, 0, 1200, 800))))
	require.NoError(t, photo.Close())
	deploy := func() { c.Deploy("site", dir, "--build", "npm run build", "-e", "NEXT_TELEMETRY_DISABLED=1") }
	get := func(path string) harness.Reply {
		reply := c.GetPatiently(c.Live(), "site", path)
		require.Equal(t, http.StatusOK, reply.Status, reply.Body)
		return reply
	}
	news := func() string { return regexp.MustCompile(`rendered \d+`).FindString(get("/news").Body) }
	thumbnail := func() harness.Reply { return get("/_next/image?url=/photo.png&w=640&q=75") }

	deploy()
	page := news()
	require.Equal(t, "MISS", thumbnail().Header.Get("X-Nextjs-Cache"))
	c.Eventually("the image is cached", func() bool { return thumbnail().Header.Get("X-Nextjs-Cache") == "HIT" })
	for _, pause := range [][]string{{"sleep", "site"}, {"move", "site", c.Others(c.Owner("site"))[0].Name}, {"sleep", "site"}} {
		get("/refresh")
		c.Eventually("the page is rendered again", func() bool { return news() != page })
		page = news()
		c.Tidewell(pause...)
		reply := thumbnail()
		require.Equal(t, "image", reply.Wake(), c.Status("site").Details)
		require.Equal(t, "HIT", reply.Header.Get("X-Nextjs-Cache"))
		require.Equal(t, page, news())
	}
	deploy()
	require.Equal(t, "MISS", thumbnail().Header.Get("X-Nextjs-Cache"))
	require.NotEqual(t, page, news())
	require.NotRegexp(t, `EROFS|EACCES|ENOENT|Failed`, c.Tidewell("logs", "site"))
}
