package host

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/host/service"
)

func TestATornTransactionCostsNoLaterWrite(t *testing.T) {
	t.Parallel()
	s := newCacheStack(t, app.RedisDurable)
	s.set("before")
	s.awaitPersistence("aof_rewrite_in_progress:0")
	s.Kill()
	file, err := os.OpenFile(s.files("*/*.incr.aof")[0], os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(t, err)
	// Its SELECT would pass for a later boot's, if the file were not known to have been mended at each.
	_, err = file.WriteString("*1\r\n$5\r\nMULTI\r\n*2\r\n$6\r\nSELECT\r\n$1\r\n0\r\n*2\r\n$3\r\nDEL\r\n$3\r\nkey\r\n*1\r\n$4\r\nEX")
	require.NoError(t, errors.Join(err, file.Close()))
	s.reopenAs(app.RedisDurable)
	s.requireValue("before")
	s.set("after")
	s.reopenAs(app.RedisVolatile)
	s.requireValue("after")
}

func TestARewriteKeepsThePendingEntriesOfDeletedMessages(t *testing.T) {
	t.Parallel()
	s := newCacheStack(t, app.RedisDurable)
	s.awaitPersistence("aof_rewrite_in_progress:0")
	for _, command := range [][]any{
		{"XADD", "s", "1-0", "f", "v"}, {"XGROUP", "CREATE", "s", "g", 0}, {"XREADGROUP", "GROUP", "g", "c", "STREAMS", "s", ">"},
		{"XDEL", "s", "1-0"}, {"BGREWRITEAOF"},
	} {
		require.NoError(t, s.redis(command...).Err())
	}
	s.awaitPersistence("aof_rewrite_in_progress:0")
	s.reopenAs(app.RedisDurable)
	require.Len(t, s.redis("XPENDING", "s", "g", "-", "+", 9).Val(), 1)
}

func TestAnExitThatIsNotOverTheFileDoesNotGiveItUp(t *testing.T) {
	t.Parallel()
	program := redisScript(t, "[ ! -f /data/.fails ] || exit 1")
	s := newCacheStackOn(t, Options{Programs: service.Programs{RedisServer: program}}, app.RedisDurable)
	s.set("job")
	fault := filepath.Join(s.volume[app.Cache], ".fails")
	require.NoError(t, os.WriteFile(fault, nil, 0o644))
	s.reopenAs(app.RedisDurable)
	_, err := s.try(app.RedisVolatile)
	require.ErrorContains(t, err, "status 1")
	require.NoError(t, os.Remove(fault))
	s.requireValue("job")
}

// redisScript returns a program that runs a script, and then Redis.
func redisScript(t *testing.T, script string) string {
	dir, err := os.MkdirTemp("/var/tmp", "redis-script") // sandboxes have a /tmp of their own
	require.NoError(t, errors.Join(err, os.Chmod(dir, 0o755)))
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(dir)) })
	program := filepath.Join(dir, "redis-server")
	require.NoError(t, os.WriteFile(program, []byte("#!/bin/sh\n"+script+"\nexec redis-server \"$@\""), 0o755))
	return program
}
