package host

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/app"
	"tidewell/internal/host/deploy"
	"tidewell/internal/host/service"
)

// cacheStack plays the log's part for a cache that can be durable.
type cacheStack struct {
	*testStack
	recorded, logFails atomic.Bool
}

func newCacheStack(t *testing.T, mode string) *cacheStack { return newCacheStackOn(t, Options{}, mode) }

func newCacheStackOn(t *testing.T, opts Options, mode string) *cacheStack {
	s := &cacheStack{testStack: puppetStack(t, opts)}
	s.spec.HasCacheVolume = func() bool { return true }
	s.spec.RecordCache = func(durable bool) error {
		if s.logFails.Load() {
			return errors.New("no quorum")
		}
		s.recorded.Store(durable)
		return nil
	}
	s.reopenAs(mode)
	return s
}

// reopenAs begins a new epoch, which is a crash unless the stack is sealed.
func (s *cacheStack) reopenAs(mode string) {
	s.spec.Release.Redis, s.spec.DurableCache = mode, s.recorded.Load()
	s.restart()
	s.spec.Sealed = Sealed{}
}

func (s *cacheStack) try(mode string) (*deploy.Candidate, error) {
	release := s.spec.Release
	release.Version, release.Redis = 2, mode
	return s.Replace(s.context(), release, s.spec.BundleDir, nil, nil)
}

func (s *cacheStack) set(value string) { require.NoError(s.t, s.redis("SET", "key", value).Err()) }

func (s *cacheStack) requireValue(want string) {
	s.t.Helper()
	got, err := s.redis("GET", "key").Text()
	if !errors.Is(err, redis.Nil) {
		require.NoError(s.t, err)
	}
	require.Equal(s.t, want, got)
}

func (s *cacheStack) files(pattern string) []string {
	names, err := filepath.Glob(filepath.Join(s.volume[app.Cache], pattern))
	require.NoError(s.t, err)
	return names
}

func TestADurableCacheKeepsEachValueThroughCrashesSleepsAndRewrites(t *testing.T) {
	t.Parallel()
	s := newCacheStack(t, app.RedisDurable)
	require.Contains(t, s.redis("INFO", "memory").Val(), "maxmemory_policy:noeviction")
	for name, event := range map[string]func(){
		"kill": func() { s.crash(app.Cache) },
		"stop": func() { require.False(t, s.stopCache().DataLost) },
		"sleep": func() {
			s.seal()
			s.reopenAs(app.RedisDurable)
			s.requireValue("sleep")
			s.requireOrigins("", "", FromImage)
		},
		"rewrite": func() {
			require.NoError(t, s.redis("CONFIG", "SET", "rdbcompression", "no").Err())
			require.NoError(t, s.redis("SET", "large", strings.Repeat("x", 20<<20)).Err())
			eventually(t, "the file is rewritten", func() bool { return strings.Contains(s.redis("INFO").String(), "aof_base_size:2097") })
		},
	} {
		s.set(name)
		event()
		s.requireValue(name)
		s.set("after " + name)
		s.reopenAs(app.RedisDurable)
		s.requireValue("after " + name)
	}
}

func TestADeployMakesASleepingCacheDurableWithItsKeys(t *testing.T) {
	t.Parallel()
	s := newCacheStack(t, "")
	s.eval("1")
	s.set("from the image")
	s.seal()
	s.reopenAs("")
	candidate, err := s.try(app.RedisDurable)
	require.NoError(t, err)
	require.True(t, s.recorded.Load(), "before the new version takes a job")
	candidate.Promote()
	s.reopenAs(app.RedisDurable)
	s.requireValue("from the image")
}

func TestADeployThatIsCalledOffLeavesTheCacheVolatile(t *testing.T) {
	t.Parallel()
	s := newCacheStack(t, "")
	s.eval("1")
	s.set("kept")
	candidate, err := s.try(app.RedisDurable)
	require.NoError(t, err)
	require.True(t, s.recorded.Load())
	candidate.Abandon()
	s.eval("1")
	require.False(t, s.recorded.Load())
	require.Empty(t, s.files("*"))
	s.seal()
	s.reopenAs("")
	s.requireValue("kept")
	require.Equal(t, FromImage, s.Parts()[app.Cache].Origin)
}

// requireStaysVolatile has a deploy fail, and a boot go on, without the loss of a key.
func (s *cacheStack) requireStaysVolatile(why string) {
	_, err := s.try(app.RedisDurable)
	require.ErrorContains(s.t, err, why)
	s.eval("1")
	s.requireValue("kept")

	release := s.spec.Release
	release.Version, release.Redis = 2, app.RedisDurable
	err = s.SetReleaseAndCache(s.context(), release, s.spec.BundleDir, nil, func() error { return errors.New("it was recorded") })
	require.ErrorContains(s.t, err, why)
	s.SetRelease(release, s.spec.BundleDir)
	s.eval("1")
	s.requireValue("kept")
	require.False(s.t, s.recorded.Load())
	require.Empty(s.t, s.files("*"))
}

func TestACacheWhoseKeysFindNoRoomStaysVolatile(t *testing.T) {
	t.Parallel()
	s := newCacheStack(t, "")
	volume := s.volume[app.Cache]
	require.NoError(t, unix.Mount("tmpfs", volume, "tmpfs", 0, "size=64k"))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(volume, unix.MNT_DETACH)) })
	s.eval("1")
	s.set("kept")
	require.NoError(t, s.redis("EVAL", "for i = 1, 9999 do redis.call('SET', redis.sha1hex(i), i) end return 1", 0).Err())
	writes, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	require.NoError(t, err)
	defer unix.Close(writes)
	_, err = unix.InotifyAddWatch(writes, volume, unix.IN_MODIFY)
	require.NoError(t, err)
	s.requireStaysVolatile("stays volatile")
	_, err = unix.Read(writes, make([]byte, 4096))
	require.ErrorIs(t, err, unix.EAGAIN, "a copy that cannot fit is not begun")

	require.NoError(t, unix.Mount("", volume, "", unix.MS_REMOUNT, "size=8m"))
	candidate, err := s.try(app.RedisDurable)
	require.NoError(t, err)
	candidate.Promote()
	s.reopenAs(app.RedisDurable)
	s.requireValue("kept")
}

func TestACacheIsNotRestartedAsAnEarlierRedis(t *testing.T) {
	t.Parallel()
	// To an earlier Redis, every saved file has a version that is too high.
	program := redisScript(t, `case "$*" in *"--dir /data"*) file=/data/appendonly.aof ;; *) file=dump.rdb ;; esac
[ ! -f $file ] || printf REDIS9999 1<>$file`)
	for name, rule := range map[string]string{"open": "nopass", "with a password": ">secret", "without functions": "-function"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newCacheStackOn(t, Options{Programs: service.Programs{RedisServer: program}}, "")
			s.eval("1")
			s.set("kept")
			s.requireRefusedWith("too old", rule)
			s.requireStaysVolatile("too old")
		})
	}
}

// requireRefusedWith has a deploy fail while a rule holds for a user of the cache.
func (s *cacheStack) requireRefusedWith(why, rule string) {
	conn, err := s.dialer(app.Cache)(s.context(), "", "")
	require.NoError(s.t, err)
	defer conn.Close()
	setUser := func(rules string) {
		reply := make([]byte, len("+OK\r\n"))
		_, err := fmt.Fprintf(conn, "ACL SETUSER default %s\r\n", rules)
		require.NoError(s.t, err)
		_, err = io.ReadFull(conn, reply)
		require.Equal(s.t, "+OK\r\n", string(reply), err)
	}
	setUser(rule)
	_, err = s.try(app.RedisDurable)
	require.ErrorContains(s.t, err, why)
	setUser("nopass +function")
}

func TestACacheThatHidesItsFormatIsRestartedOnlyAsTheSameRedis(t *testing.T) {
	t.Parallel()
	for _, replaced := range []bool{false, true} {
		dir, err := os.MkdirTemp("/var/tmp", "other-redis")
		require.NoError(t, errors.Join(err, os.Chmod(dir, 0o755)))
		t.Cleanup(func() { require.NoError(t, os.RemoveAll(dir)) })
		program := filepath.Join(dir, "redis-server")
		install := func(build string) {
			const script = `cp "$(command -v redis-server)" $0.new; echo $1 >>$0.new; mv $0.new $0`
			require.NoError(t, exec.CommandContext(t.Context(), "sh", "-ec", script, program, build).Run())
		}
		install("first")
		s := newCacheStackOn(t, Options{Programs: service.Programs{RedisServer: program}}, "")
		s.eval("1")
		s.set("kept")
		require.NoError(t, s.redis("ACL", "DELUSER", service.RedisReader).Err()) // as in an earlier release's image
		if replaced {
			install("second")
			s.requireRefusedWith("is not known", ">secret")
			s.sleep()
			s.requireRefusedWith("is not known", ">secret")
		} else {
			require.NoError(t, s.redis("CONFIG", "SET", "requirepass", "secret").Err())
			candidate, err := s.try(app.RedisDurable)
			require.NoError(t, err)
			candidate.Promote()
		}
		s.requireValue("kept")
		require.Equal(t, !replaced, s.recorded.Load())
	}
}

func TestAReplayedCacheServesNothingUntilItsFileIsSynced(t *testing.T) {
	t.Parallel()
	s := newCacheStack(t, app.RedisDurable)
	s.set("written")
	s.spec.Sync = func(context.Context, app.Part) error { return errors.New("no quorum") }
	s.reopenAs(app.RedisDurable)
	require.Error(t, s.redis("PING").Err())
}

func TestNoBootLoadsAFileThatTheLogHasGivenUp(t *testing.T) {
	t.Parallel()
	s := newCacheStack(t, app.RedisDurable)
	s.set("old")
	s.recorded.Store(false) // as by a recovery
	s.reopenAs(app.RedisDurable)
	s.requireValue("")

	s.set("old")
	s.reopenAs(app.RedisVolatile)
	s.requireValue("old")
	s.set("new")
	s.reopenAs(app.RedisDurable)
	s.requireValue("")
}

func TestACacheServesNothingUntilItsChangeIsRecorded(t *testing.T) {
	t.Parallel()
	s := newCacheStack(t, app.RedisDurable)
	s.set("old")
	s.logFails.Store(true)
	s.reopenAs(app.RedisVolatile)
	require.Error(t, s.redis("SET", "key", "new").Err())
	s.reopenAs(app.RedisDurable)
	s.requireValue("old")
}

func TestAFileThatDoesNotLoadIsKeptUntilADeployGivesItUp(t *testing.T) {
	t.Parallel()
	s := newCacheStack(t, app.RedisDurable)
	s.set("job")
	s.awaitPersistence("aof_rewrite_in_progress:0")
	s.Kill()
	for _, name := range s.files("*/*.incr.aof") {
		require.NoError(t, os.WriteFile(name, []byte("*1\r\n$5\r\nLATER\r\n"), 0))
	}
	s.reopenAs(app.RedisDurable)
	_, err := s.try(app.RedisDurable)
	require.ErrorContains(t, err, "--redis volatile")
	require.True(t, s.recorded.Load())

	candidate, err := s.try(app.RedisVolatile)
	require.NoError(t, err)
	candidate.Promote()
	s.requireValue("")
	s.reopenAs(app.RedisVolatile)
	s.requireValue("")
	require.Len(t, s.files(".aside-*/*.incr.aof"), 1)
}

func TestAppsCannotChangeHowTheCachePersists(t *testing.T) {
	t.Parallel()
	for mode, refused := range map[string][][]any{
		app.RedisVolatile: {{"save", "1 1"}, {"appendonly", "yes"}, {"timeout", "7", "SaVe", "60 1"}},
		app.RedisDurable: {
			{"save", "1 1"}, {"appendonly", "no", "timeout", "7"}, {"appendfsync", "everysec"},
			{"no-appendfsync-on-rewrite", "yes"}, {"auto-aof-rewrite-percentage", "0"},
		},
	} {
		s := newCacheStack(t, mode)
		s.set("value")
		s.seal()
		s.reopenAs(mode)
		configSet := func(pairs ...any) error { return s.redis(append([]any{"Config", "SET"}, pairs...)...).Err() }
		for _, pairs := range refused {
			require.ErrorContains(t, configSet(pairs...), "which only Tidewell sets", pairs)
		}
		s.requireOrigins("", "", FromImage)
		require.Equal(t, map[any]any{"timeout": "0"}, s.redis("CONFIG", "GET", "timeout").Val())
		require.ErrorContains(t, configSet("timeout", "7", "save"), "syntax")
		require.NoError(t, configSet("notify-keyspace-events", "Ex", "save", "", "maxmemory-policy", "noeviction", "masteruser", "save"))
		require.NoError(t, s.redis("HSET", "set", "save", "1 1").Err())
		require.Equal(t, "1 1", s.redis("HGET", "set", "save").Val())
	}
}
