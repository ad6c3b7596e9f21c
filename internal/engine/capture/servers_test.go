package capture_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/moby/sys/reexec"
	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"tidewell/internal/engine/capture/capturetest"
	"tidewell/internal/user/dev"
)

const cycles = 50

func TestMain(m *testing.M) {
	if !reexec.Init() {
		os.Exit(m.Run())
	}
}

func freePort(t testing.TB) string {
	addrs, err := dev.FreeAddrs(1)
	require.NoError(t, err)
	return strings.TrimPrefix(addrs[0], "127.0.0.1:")
}

func awaitLine(part *capturetest.Part, text string) {
	for !strings.Contains(part.Line(), text) {
	}
}

func bootNode(t testing.TB, heapMB int) *capturetest.Part {
	script, err := os.ReadFile("testdata/heap.js")
	require.NoError(t, err)
	part := capturetest.Boot(t, "/", "/usr/bin/env", "node", "--expose-gc", "--max-old-space-size=8192", "-e", string(script), "heap.js", strconv.Itoa(heapMB))
	require.Equal(t, "ready", part.Line())
	return part
}

func bootRedis(t testing.TB) (*capturetest.Part, *redis.Client) {
	port := freePort(t)
	part := capturetest.Boot(t, "/tmp", "/usr/bin/redis-server", "--bind", "127.0.0.1", "--port", port, "--save", "", "--enable-debug-command", "yes")
	awaitLine(part, "Ready to accept")
	client := redis.NewClient(&redis.Options{Addr: "127.0.0.1:" + port, MaxRetries: -1, ReadTimeout: time.Minute, PoolSize: 1})
	t.Cleanup(func() { client.Close() })
	return part, client
}

type postgres struct {
	*capturetest.Part
	bin, port string
}

func bootPostgres(t testing.TB) postgres {
	found, _ := filepath.Glob("/usr/lib/postgresql/*/bin")
	require.NotEmpty(t, found, "PostgreSQL is not installed")
	db, dir := postgres{bin: found[len(found)-1], port: freePort(t)}, capturetest.Folder(t)
	initdb := exec.Command(db.bin+"/initdb", "--no-sync", "--auth=trust", "--username=postgres", "--no-locale", dir)
	initdb.Dir, initdb.SysProcAttr = dir, &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: capturetest.UID, Gid: capturetest.UID}}
	output, err := initdb.CombinedOutput()
	require.NoError(t, err, "%s", output)
	db.Part = capturetest.Boot(t, dir, db.bin+"/postgres", "-D", dir, "-p", db.port, "-h", "127.0.0.1", "-k", "/tmp", "-F")
	awaitLine(db.Part, "ready to accept")
	return db
}

func (db postgres) connect(t testing.TB) *pgx.Conn {
	conn, err := pgx.Connect(t.Context(), "host=127.0.0.1 user=postgres sslmode=disable port="+db.port)
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close(context.Background()) })
	return conn
}

func (db postgres) tool(t testing.TB, name string, args ...string) string {
	output, err := exec.Command(db.bin+"/"+name, append([]string{"-h", "127.0.0.1", "-p", db.port, "-U", "postgres"}, append(args, "postgres")...)...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

func TestNodeSurvivesCycles(t *testing.T) {
	t.Parallel()
	part := bootNode(t, 48)
	digest := part.Ask("digest")
	require.Equal(t, "pooled", part.Ask("pool"))
	for i := range cycles {
		part.Cycle()
		require.Equal(t, strconv.Itoa(i+1), part.Ask("count"))
		if i%16 == 5 {
			require.Equal(t, "collected", part.Ask("gc"))
		}
	}
	require.Equal(t, "child", part.Ask("exec"))
	require.Equal(t, "pooled", part.Ask("pool"))
	require.Equal(t, "collected", part.Ask("gc"))
	require.Equal(t, digest, part.Ask("digest"))
}

func TestRedisSurvivesCycles(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	part, client := bootRedis(t)
	do := func(command ...any) any {
		answer, err := client.Do(ctx, command...).Result()
		require.NoError(t, err, command)
		return answer
	}
	do("DEBUG", "POPULATE", 20000, "key", 1000)
	digest, connection := do("DEBUG", "DIGEST"), do("CLIENT", "ID")
	for i := range cycles {
		part.Cycle()
		require.EqualValues(t, i+1, do("INCR", "counter"))
	}
	require.Equal(t, connection, do("CLIENT", "ID"))
	do("DEL", "counter")
	do("BGSAVE")
	awaitLine(part, "Background saving terminated with success")
	do("DEBUG", "RELOAD", "NOSAVE")
	require.Equal(t, digest, do("DEBUG", "DIGEST"))

	part.Cycle()
	do("FLUSHALL")
	do("MEMORY", "PURGE")
	do("DEBUG", "POPULATE", 20000, "key", 1000)
	part.Cycle()
	require.Equal(t, digest, do("DEBUG", "DIGEST"))
}

func TestPostgresSurvivesCycles(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	db := bootPostgres(t)
	db.tool(t, "pgbench", "--initialize", "--quiet")
	pooled := db.connect(t)
	_, err := pooled.Exec(ctx, "CREATE TABLE cycles (n int PRIMARY KEY); PREPARE add(int) AS INSERT INTO cycles VALUES ($1)")
	require.NoError(t, err)
	for i := range cycles {
		db.Cycle()
		_, err := pooled.Exec(ctx, fmt.Sprintf("EXECUTE add(%d)", i))
		require.NoError(t, err)
		var count int
		fresh := db.connect(t)
		require.NoError(t, fresh.QueryRow(ctx, "SELECT count(*) FROM cycles").Scan(&count))
		require.Equal(t, i+1, count)
		require.NoError(t, fresh.Close(ctx)) // its backend exits while the next freeze begins
	}
	db.Cycle()
	require.Contains(t, db.tool(t, "pgbench", "--client=4", "--transactions=200"), "processed: 800/800")
	db.Cycle()
	var balanced bool
	require.NoError(t, pooled.QueryRow(ctx,
		"SELECT (SELECT sum(abalance) FROM pgbench_accounts) = (SELECT sum(delta) FROM pgbench_history)").Scan(&balanced))
	require.True(t, balanced)
	_, err = pooled.Exec(ctx, "CHECKPOINT")
	require.NoError(t, err)
	db.tool(t, "pg_amcheck", "--install-missing", "--heapallindexed")
}

// An alarm makes PostgreSQL act on every deadline that has passed by the wall clock.
func TestAHiddenSleepCountsForNoTimeoutOfPostgres(t *testing.T) {
	t.Parallel()
	const timeout = 3 * time.Second
	db := bootPostgres(t)
	conn, began := db.connect(t), time.Now()
	_, err := conn.Exec(t.Context(), fmt.Sprint("SET idle_session_timeout = ", timeout.Milliseconds()))
	require.NoError(t, err)
	for range 2 {
		db.Sleep()
		time.Sleep(timeout) // the passing of time is what is tested
		opts := db.RestoreOptions()
		opts.HideSleep = true
		db.WakeWith(opts)
	}
	_, err = db.connect(t).Exec(t.Context(), fmt.Sprintf("COPY (SELECT) TO PROGRAM 'kill -ALRM %d; cat'", conn.PgConn().PID()))
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err = conn.WaitForNotification(ctx)
	require.ErrorContains(t, err, "idle-session timeout")
	require.GreaterOrEqual(t, time.Since(began), 3*timeout)
}
