package host

import (
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/known"
)

func TestAClientHearsOfTheKeysThatExpiredInASleepBeforeTheFirstRequest(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.eval(`globalThis.heard = ""; globalThis.cache = require("net").connect(6379, "127.0.0.1").on("data", (d) => heard += d); cache.write("HELLO 3\r\nCLIENT TRACKING on\r\n")`)
	// Redis seldom comes across one expired key among so many others.
	require.NoError(t, s.redis("EVAL", "for i = 1, 100000 do redis.call('SET', i, 1, 'EX', 3600) end return 1", 0).Err())
	require.NoError(t, s.redis("SET", "session", "alice", "EX", 4).Err())
	expired := time.After(4 * time.Second)
	s.eval(`cache.write("GET session\r\n")`)
	eventually(t, "the key is read", func() bool { return s.eval(`/(alice|\n_)\r\n$/.test(heard)`) == "true" })
	wasCached := s.eval(`heard.includes("alice")`)
	s.sleep()
	<-expired
	require.Equal(t, wasCached, s.eval(`/invalidate\r\n\*1\r\n\$7\r\nsession/.test(heard)`))
}

func TestAWakeVisitsNoKeysIfNoneHasExpired(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.eval(`globalThis.heard = ""; globalThis.cache = require("net").connect(6379, "127.0.0.1").on("data", (d) => heard += d); cache.write("HELLO 3\r\nCLIENT TRACKING on\r\n")`)
	eventually(t, "the client tracks", func() bool { return s.eval(`heard.endsWith("+OK\r\n")`) == "true" })
	require.NoError(t, s.redis("SET", "session", "alice", "EX", 86400).Err())
	s.sleep()
	before := s.redis("INFO", "commandstats").String()
	s.eval("1")
	after := s.redis("INFO", "commandstats").String()
	scans := regexp.MustCompile(`cmdstat_scan:calls=\d+`)
	known.Bug(t, "tracking-client-slows-wake", func(t known.T) { require.Equal(t, scans.FindString(before), scans.FindString(after)) })
}
