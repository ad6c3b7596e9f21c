package e2e

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"

	"tidewell/test/harness"
)

func TestPointsHoldAsynchronousCommits(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	c.Deploy("shop", harness.Folder(t, map[string]string{
		"Procfile":  "web: exec node server.js",
		"server.js": `require("http").createServer((_, response) => response.end()).listen(process.env.PORT)`,
	}))
	c.SQL("shop", "CREATE TABLE t (n int); ALTER DATABASE app SET synchronous_commit = off")
	marks := []string{"one", "two", "three"} // PostgreSQL may happen to flush before any one of them
	for _, mark := range marks {
		c.SQL("shop", "INSERT INTO t VALUES (1)")
		c.Tidewell("mark", "shop", mark)
	}
	c.SQL("shop", "INSERT INTO t VALUES (1); ALTER DATABASE app SET default_transaction_read_only = on")
	c.Sleep("shop")

	c.Tidewell("fork", "shop", "slept")
	assert.Equal(t, "4", c.SQL("slept", "SELECT count(*) FROM t"), "at the sleep")
	for i, mark := range marks {
		c.Tidewell("fork", "shop", mark, "--at", mark)
		assert.Equal(t, strconv.Itoa(i+1), c.SQL(mark, "SELECT count(*) FROM t"), "at a mark")
	}
}
