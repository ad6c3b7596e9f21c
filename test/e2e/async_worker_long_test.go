//go:build long

package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/front/client"
	"tidewell/test/harness"
)

// asyncWorker notes each row in /data once it is confirmed.
const asyncWorker = `coproc psql "$DATABASE_URL" -XqAt
echo 'CREATE TABLE IF NOT EXISTS t (n serial); SET synchronous_commit = off;' >&"${COPROC[1]}"
while echo 'INSERT INTO t DEFAULT VALUES RETURNING n;' >&"${COPROC[1]}" && read -r n <&"${COPROC[0]}"; do
	echo "$n" >>/data/confirmed
	sleep 0.01
done`

func TestPointsHoldAWorkersAsynchronousCommits(t *testing.T) {
	t.Parallel()
	c, saved := harness.Start(t, harness.Options{Nodes: 1}), harness.TempDir(t)+"/saved"
	c.Deploy("shop", harness.Folder(t, map[string]string{
		"Procfile": "web: exec python3 -m http.server $PORT\nworker: exec bash work.sh",
		"work.sh":  asyncWorker,
	}))
	amidWork := func(verb ...string) {
		c.Get(c.Live(), "shop", "/")
		c.Tidewell("run", "shop", "sh", "-c", `: >/data/confirmed; until [ $(wc -l </data/confirmed) -gt 30 ]; do sleep 0.1; done`)
		c.Tidewell(verb...)
	}
	amidWork("backup", "shop", saved)
	amidWork("sleep", "shop")
	c.Tidewell("mark", "shop", "asleep")
	amidWork("restore", "shop", saved, "--yes", "--redis", "keep")
	amidWork("rewind", "shop", "--to", "asleep", "--yes")

	history, err := c.API(c.Live()).History(c.Context(), "shop")
	require.NoError(t, err)
	for i, cause := range []app.Cause{app.Marked, app.BeforeRestore, app.BeforeRewind} {
		point := history.Points[slices.IndexFunc(history.Points, func(p client.Point) bool { return p.Cause == cause })]
		fork := fmt.Sprint("fork", i)
		c.Tidewell("fork", "shop", fork, "--at", fmt.Sprint(point.ID))
		last := strings.TrimSpace(c.Tidewell("run", fork, "tail", "-1", "/data/confirmed"))
		assert.Equal(t, "1", c.SQL(fork, "SELECT count(*) FROM t WHERE n = "+last), cause)
	}
}
