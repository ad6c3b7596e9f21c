package host

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/known"
)

const fewKeys = 10000

// trackingStack has an app that keeps what Redis says in heard, and a cache with so many keys that expire in an hour.
func trackingStack(t *testing.T, mode string, keys int) *testStack {
	s := puppetStack(t, Options{})
	require.NoError(t, s.redis("EVAL", "for i = 1, ARGV[1] do redis.call('SET', i, 1, 'EX', 3600) end return 1", 0, keys).Err())
	s.eval(`globalThis.heard = ""; globalThis.cache = require("net").connect(6379, "127.0.0.1").on("data", (d) => heard += d);
		cache.write("HELLO 3\r\nCLIENT TRACKING on ` + mode + `\r\n")`)
	eventually(t, "the client tracks", func() bool { return s.eval(`heard.endsWith("+OK\r\n")`) == "true" })
	return s
}

func (s *testStack) scansOfAWake() bool {
	scans := func() string {
		return regexp.MustCompile(`cmdstat_scan:calls=\d+`).FindString(s.redis("INFO", "commandstats").String())
	}
	before := scans()
	s.sleep()
	s.eval("1")
	return scans() != before
}

func TestAClientHearsOfTheKeysThatExpiredInASleepBeforeTheFirstRequest(t *testing.T) {
	t.Parallel()
	// Redis seldom comes across one expired key among so many others.
	for name, c := range map[string]struct {
		mode string
		keys int
	}{"many keys": {"", 100000}, "few keys": {"", fewKeys - 1}, "broadcast": {"BCAST", 100000}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := trackingStack(t, c.mode, c.keys)
			require.NoError(t, s.redis("SET", "session", "alice", "EX", 4).Err())
			expired := time.After(4 * time.Second)
			s.eval(`cache.write("GET session\r\n")`)
			eventually(t, "the key is read", func() bool { return s.eval(`/(alice|\n_)\r\n/.test(heard)`) == "true" })
			s.sleep()
			<-expired
			require.Equal(t, "false", s.eval(`heard.lastIndexOf("alice") > heard.lastIndexOf("invalidate\r\n*1\r\n$7\r\nsession")`))
		})
	}
}

// holdKeys has the app read the first so many.
func (s *testStack) holdKeys(t *testing.T, count int) {
	s.eval(fmt.Sprintf(`for (let i = 1; i <= %d; i++) cache.write("GET " + i + "\r\n"); cache.write("PING\r\n")`, count))
	eventually(t, "the keys are read", func() bool { return s.eval(`heard.endsWith("+PONG\r\n")`) == "true" })
}

func TestAClientOfALargeCacheIsNotFloodedWithNotices(t *testing.T) {
	t.Parallel()
	for _, held := range []int{1900, 2001} {
		s := trackingStack(t, "", 2*fewKeys)
		s.holdKeys(t, held)
		require.True(t, s.scansOfAWake())
		require.Equal(t, "false", s.eval(`heard.includes("invalidate")`))
	}
}

func TestAClientKeepsTheLiveKeysOfASmallCacheOverASleep(t *testing.T) {
	t.Parallel()
	s := trackingStack(t, "", 10)
	require.False(t, s.scansOfAWake(), "it holds none")
	s.holdKeys(t, 1)
	require.True(t, s.scansOfAWake())
	require.Equal(t, "false", s.eval(`heard.includes("invalidate")`))
}

func TestAWakeVisitsNoKeysForAClientThatHearsOfAllIfNoneHasExpired(t *testing.T) {
	t.Parallel()
	s := trackingStack(t, "BCAST", 2*fewKeys)
	scans := s.scansOfAWake()
	known.Bug(t, "tracking-client-slows-wake", func(t known.T) { require.False(t, scans) })
}
