//go:build long

package e2e

import (
	"strings"
	"testing"

	"tidewell/test/harness"
)

func TestACronCommandRunsWhileTheServerCannotBoot(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	folder := harness.Folder(t, map[string]string{"Procfile": "web: [ -e /data/mended ] && exec python3 -m http.server $PORT"})
	c.Deploy("shop", folder, "--no-start", "--cron", "* * * * * touch /data/mended", "--cron", "* * * * * /")
	for _, line := range []string{`"touch /data/mended"`, "GET /"} {
		c.Eventually(line+" has run", func() bool { return strings.Contains(c.Tidewell("logs", "shop"), "scheduled call "+line) })
	}
}
