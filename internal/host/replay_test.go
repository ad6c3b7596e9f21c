package host

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/host/service"
)

// rankUntil has the cache merge rankings, which take few bytes of its file, until it has spent that long on them in all.
func (s *cacheStack) rankUntil(total time.Duration) {
	require.NoError(s.t, s.redis("EVAL", "for i = 1, 20000 do redis.call('ZADD', 'day', i, i) end return 1", 0).Err())
	for spent := time.Duration(0); spent*time.Microsecond < total; {
		require.NoError(s.t, s.redis("EVAL", "return redis.call('ZUNIONSTORE', 'week', 3, 'day', 'day', 'day')", 0).Err())
		_, counts, _ := strings.Cut(s.redis("INFO", "commandstats").String(), "cmdstat_zunionstore:")
		_, err := fmt.Sscanf(counts, "calls=%d,usec=%d", new(int), &spent)
		require.NoError(s.t, err)
	}
}

func TestWorkThatAReplayWouldRepeatIsRewrittenAwayAlsoAcrossSleeps(t *testing.T) {
	t.Parallel()
	s := newCacheStack(t, app.RedisDurable)
	require.NoError(t, s.redis("ACL", "SETUSER", service.RedisReader, "-info").Err()) // as in an earlier release's image
	nap := func() {
		s.seal()
		s.reopenAs(app.RedisDurable)
		require.NoError(t, s.Ensure(s.context(), app.Cache))
	}
	s.rankUntil(replayBound / 2)
	nap()
	s.rankUntil(replayBound)
	nap()
	eventually(t, "all the work is counted and settled", func() bool {
		debt := s.running()[app.Cache].firstDebt()
		return debt.counted >= replayBound && debt.owed < replayBound
	})
	rewrites := regexp.MustCompile(`aof_rewrites:\d+\r`).FindString(s.redis("INFO").String()) // two, if a sleep came before the note of the first
	eventually(t, "the first file is gone", func() bool { return len(s.files("*/*.1.incr.aof")) == 0 })

	nap()
	time.Sleep(2 * replayStep)
	require.Contains(t, s.redis("INFO").String(), rewrites)
	s.requireOrigins("", "", FromImage)
	s.reopenAs(app.RedisDurable)
	require.EqualValues(t, 20000, s.redis("ZCARD", "week").Val())
}

func TestAReplayOutlastsItsTimeoutOnlyWhileItWorks(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	for script, works := range map[string]bool{"timeout 2.5 sh -c 'while :; do :; done'; exec node server.js": true, "exec sleep infinity": false} {
		release := s.spec.Release
		release.Web = shell(script)
		server := appProgram(s.web.Service(release, service.FirstWebPort), string(app.Web), release, s.spec.BundleDir)
		server.BootTimeout, server.Replays = time.Second, true
		proc, err := s.newProcess(server, nil)
		require.NoError(t, err)
		err = proc.boot(s.context())
		proc.close()
		if works {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "did not listen")
		}
	}
}

func TestACacheSleepsInItsImageWhileTheNodeWaitsToAskItForItsWork(t *testing.T) {
	t.Parallel()
	s := newCacheStack(t, app.RedisDurable)
	s.set("kept")
	const spin = "local t = redis.call('TIME')[1] + 6; while redis.call('TIME')[1] + 0 < t do end"
	server := s.running()[app.Cache]
	eventually(t, "the node has asked once", func() bool { return server.note(replayNote) != "" })
	s.eval(fmt.Sprintf("globalThis.cache = require('net').connect(6379, '127.0.0.1'); cache.write(%q)", fmt.Sprintf("EVAL %q 0\r\n", spin)))
	eventually(t, "the script has run for a while", func() bool { return server.cell.CPU() > 2*replayCPUStep })
	time.Sleep(replayStep)
	require.True(t, s.seal().Parts[app.Cache].HasProcess())
}
