package host

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAJobThatBullMQGetsAfterTheLastLookWakesItsStackWhenItIsDue(t *testing.T) {
	t.Parallel()
	s := obeyingStack(t, "worker")
	s.plant()
	s.eval(fmt.Sprintf(`const fs = require("fs"); fs.writeFileSync("/tmp/next", %q); fs.renameSync("/tmp/next", "/tmp/worker.js"); 0`,
		`require("net").connect(6379, "127.0.0.1").write("CLIENT SETNAME bull:cQ==\r\nBZPOPMIN bull:q:marker 0\r\n")`))
	eventually(t, "its worker waits", func() bool {
		time.Sleep(100 * time.Millisecond)
		return s.work() == ""
	})
	wakeAfter := func(command ...any) time.Time {
		s.plant()
		require.Zero(t, s.NextWake(s.context(), time.Time{}))
		s.web.lastLook.patience = time.Minute // or a busy machine is a doubt
		require.NoError(t, s.redis(command...).Err())
		require.NoError(t, s.Freeze(s.context()))
		defer s.Thaw()
		return s.LateWake()
	}
	due := time.Now().Add(time.Hour).Truncate(time.Second)
	require.Zero(t, wakeAfter("ZADD", "scores", 1, "a player"), "the app's own set")
	require.WithinDuration(t, due, wakeAfter("ZADD", "bull:q:delayed", due.UnixMilli()*4096, "1"), time.Second)
	require.WithinDuration(t, due, wakeAfter("ZADD", "schedule", due.Unix(), `{"class":"Mail"}`), time.Second, "Sidekiq's")
	taken := "redis.call('LPUSH', 'bull:q:active', 1) return redis.call('SET', 'bull:q:1:lock', 1)"
	require.WithinDuration(t, time.Now(), wakeAfter("EVAL", taken, 0), 10*time.Minute, "one that its worker has taken")
}
