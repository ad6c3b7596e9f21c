package host

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAClientIsToldToForgetItsCachedKeysAtASleep(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	require.NoError(t, s.redis("EVAL", "redis.call('SELECT', 15) return redis.call('SET', 'kept', 1)", 0).Err())
	require.NoError(t, s.redis("SET", "session", "alice", "EX", 3600).Err())
	s.eval(`globalThis.heard = ""; require("net").connect(6379, "127.0.0.1").on("data", (d) => heard += d).write("HELLO 3\r\nCLIENT TRACKING on\r\nGET session\r\n")`)
	eventually(t, "the key is cached", func() bool { return s.eval(`heard.includes("alice")`) == "true" })
	s.sleep()
	eventually(t, "the client is told", func() bool { return s.eval(`heard.endsWith("invalidate\r\n_\r\n")`) == "true" })
	require.Equal(t, "alice", s.redis("GET", "session").Val())
	require.Equal(t, "1", s.redis("EVAL", "redis.call('SELECT', 15) return redis.call('GET', 'kept')", 0).Val())
}
