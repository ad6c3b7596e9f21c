package host

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/engine/image"
	"tidewell/internal/known"
	"tidewell/internal/wait"
)

func (s *testStack) awaitPersistence(state string) {
	eventually(s.t, state, func() bool { return strings.Contains(fmt.Sprint(s.redis("INFO", "persistence").Val()), state) })
}

// takeSnapshot does what an app can that gives itself the right.
func (s *testStack) takeSnapshot() {
	require.NoError(s.t, s.redis("ACL", "SETUSER", "default", "+bgsave").Err())
	require.NoError(s.t, s.redis("BGSAVE").Err())
}

// The app's own snapshot lands after a clean stop has begun, and the app's own SHUTDOWN overtakes that of the stop.
func TestAStopNeverKeepsTheAppsOwnSnapshot(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	require.NoError(t, s.redis("SET", "key", "old").Err())
	s.takeSnapshot()
	scratch, err := s.running()[app.Cache].cell.OpenDir("/tmp")
	require.NoError(t, err)
	defer scratch.Close()
	eventually(t, "a snapshot is taken", func() bool { return scratch.Rename("dump.rdb", "slow.rdb") == nil })
	require.NoError(t, s.redis("SET", "key", "new").Err())

	conn, err := s.Dial(s.context(), app.Cache)
	require.NoError(t, err)
	defer conn.Close()
	_, err = io.WriteString(conn, "PING\r\n")
	require.NoError(t, err)
	_, err = conn.Read(make([]byte, 16))
	require.NoError(t, err)
	const spin = "local t = redis.call('TIME')[1] + 3; while redis.call('TIME')[1] + 0 < t do end"
	_, err = fmt.Fprintf(conn, "EVAL %q 0\r\nSHUTDOWN NOSAVE\r\n", spin)
	require.NoError(t, err)
	server := s.running()[app.Cache]
	server.stop("a test")
	require.NoError(t, scratch.Rename("slow.rdb", "dump.rdb"))
	eventually(t, "the server has ended", func() bool { return wait.Closed(server.gone) })

	if value, err := s.redis("GET", "key").Result(); err == nil {
		require.Equal(t, "new", value)
	} else {
		require.ErrorIs(t, err, redis.Nil)
	}
}

func TestTheCacheTakesWritesAfterASnapshotHasFailed(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	require.NoError(t, s.Ensure(s.context(), app.Cache))
	scratch, err := s.running()[app.Cache].cell.OpenDir("/tmp")
	require.NoError(t, err)
	defer scratch.Close()
	require.NoError(t, scratch.Mkdir("dump.rdb", 0o700))
	require.NoError(t, s.redis("SET", "key", "old").Err())
	s.takeSnapshot()
	s.awaitPersistence("rdb_last_bgsave_status:err")
	require.NoError(t, s.redis("SET", "key", "new").Err())
}

// stopCache stops Redis cleanly, and returns what that leaves.
func (s *testStack) stopCache() SealedPart {
	server := s.running()[app.Cache]
	server.stop("a test")
	<-server.gone
	return s.sealedParts()[app.Cache]
}

func TestAStopKeepsTheKeysWhateverTheAppHasDoneToItsCache(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	const spin = "local t = redis.call('TIME')[1] + 2; while redis.call('TIME')[1] + 0 < t do end"
	for _, commands := range []string{
		"CONFIG SET requirepass secret",
		"ACL SETUSER default -@dangerous",
		"CONFIG SET maxclients 1",
		"CONFIG SET port 6380",
		fmt.Sprintf("CONFIG SET shutdown-on-sigterm default busy-reply-threshold 1\r\nEVAL %q 0", spin),
	} {
		require.NoError(t, s.redis("SET", "key", commands).Err())
		conn, err := s.Dial(s.context(), app.Cache)
		require.NoError(t, err)
		_, err = io.WriteString(conn, commands+"\r\n")
		require.NoError(t, err)
		reply, err := bufio.NewReader(conn).ReadString('\n')
		require.NoError(t, err)
		require.Equal(t, "+OK\r\n", reply)
		require.False(t, s.stopCache().DataLost, commands)
		require.NoError(t, conn.Close())
		require.Equal(t, commands, s.redis("GET", "key").Val())
	}
}

func TestAStopThatLosesTheKeysSaysSo(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	require.NoError(t, s.redis("CONFIG", "SET", "shutdown-on-sigterm", "nosave", "requirepass", "secret").Err())
	left := s.stopCache()
	known.Bug(t, "stop-can-empty-cache", func(t known.T) { require.False(t, left.DataLost) })
	require.Contains(t, left.Note, "it left without saving")
}

func TestACacheThatCannotLoadItsKeysStartsEmptyAndSaysSo(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	fromALaterRedis := strings.NewReader("REDIS9999\xff")
	ref, err := image.WriteStream(s.context(), s.host.ImageDir(s.spec.ID, app.Cache), fromALaterRedis, s.cache.imageOptions())
	require.NoError(t, err)
	s.spec.Sealed.Parts = map[app.Part]SealedPart{app.Cache: {Image: ref, DataOnly: true, Note: "it was stopped cleanly"}}
	s.restart()
	require.NoError(t, s.Ensure(s.context(), app.Cache))
	require.Contains(t, s.Parts()[app.Cache].Note, "its saved data was unusable")
	require.NoError(t, s.redis("SET", "key", "new").Err())
}

func TestANodeDoesNotClaimToHaveKeysThatItsRedisCannotLoad(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	require.NoError(t, s.redis("SET", "key", "value").Err())
	saved := s.stopCache()
	has := func() bool { return s.host.Has(s.spec.ID, Sealed{Parts: map[app.Part]SealedPart{app.Cache: saved}}) }
	require.NotEmpty(t, saved.DataFormat)
	require.True(t, has())
	saved.DataFormat = "REDIS9999"
	require.False(t, has())
}

func TestASleepDoesNotCountAsAClientsIdleTime(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.eval(`globalThis.pongs = 0; globalThis.cache = require("net").connect(6379, "127.0.0.1").on("data", () => pongs++).on("error", () => {})
		globalThis.pinger = setInterval(() => cache.write("PING\r\n"), 300); 0`)
	eventually(t, "the client is served", func() bool { return s.eval("pongs") != "0" })
	require.NoError(t, s.redis("CONFIG", "SET", "timeout", 4).Err())
	s.seal()
	time.Sleep(5 * time.Second)
	s.restart()
	eventually(t, "the cache has woken first", func() bool { return s.redis("PING").Err() == nil })
	time.Sleep(500 * time.Millisecond) // two of its ticks
	s.eval("pongs = 0")
	eventually(t, "the client has its answer", func() bool { return s.eval("pongs > 1 || cache.destroyed") == "true" })
	require.Equal(t, "false", s.eval("cache.destroyed"))

	s.eval("clearInterval(pinger); 0")
	eventually(t, "a client that is idle is still closed", func() bool { return s.eval("cache.destroyed") == "true" })
	require.Equal(t, map[any]any{"timeout": "4"}, s.redis("CONFIG", "GET", "timeout").Val())
}
