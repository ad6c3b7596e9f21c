package e2e

import (
	"context"
	"net/url"
	"os/exec"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

func TestOnlyItsURLLeadsIntoATunnel(t *testing.T) {
	t.Parallel()
	const name = "tunnelled"
	c := harness.Start(t, harness.Options{Nodes: 1})
	deployProbe(t, c, name)
	for part, client := range map[string][]string{"db": {postgresProgram(t, "psql"), "-wAtc", "SELECT 'in' || 'side'", "URL"}, "cache": {"redis-cli", "--no-auth-warning", "-u", "URL", "ECHO", "inside"}} {
		answer := func(address *url.URL) string {
			client[3] = address.String()
			output, _ := exec.CommandContext(c.Context(), client[0], client[1:]...).CombinedOutput()
			return string(output)
		}
		address, err := url.Parse(openTunnel(t, c, name, part))
		require.NoError(t, err)
		require.Equal(t, "inside\n", answer(address))
		address.User = url.UserPassword(address.User.Username(), "guess")
		require.Contains(t, answer(address), "use the whole URL")
		address.User = nil
		require.Regexp(t, "no password supplied|NOAUTH", answer(address))
	}

	options, err := redis.ParseURL(openTunnel(t, c, name, "cache"))
	require.NoError(t, err)
	cache := redis.NewClient(options) // it logs in with HELLO
	defer cache.Close()
	require.NoError(t, cache.Ping(c.Context()).Err())

	database := openTunnel(t, c, name, "db")
	require.Regexp(t, "^postgresql://", database, "SQLAlchemy knows no other scheme")
	db, err := pgx.Connect(c.Context(), database)
	require.NoError(t, err)
	defer db.Close(context.Background())
	query := db.PgConn().Exec(c.Context(), "SELECT pg_sleep(1000)")
	c.Eventually("the query runs", func() bool {
		return c.SQL(name, "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'") == "1"
	})
	require.NoError(t, db.PgConn().CancelRequest(c.Context()))
	require.ErrorContains(t, query.Close(), "canceling statement")

	require.Equal(t, "700", c.Tidewell("psql", name, "-c", `\setenv SOCKETS :HOST`, "-c", `\! stat -c %a "$SOCKETS"`), "psql and redis use a private folder")
}
