package host

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAJobThatRQGetsAfterTheLastLookWakesItsStackAtOnce(t *testing.T) {
	t.Parallel()
	s := obeyingStack(t, "worker")
	s.plant("HSET rq:worker:one last_heartbeat 1")
	s.eval(fmt.Sprintf(`const fs = require("fs"); fs.writeFileSync("/tmp/next", %q); fs.renameSync("/tmp/next", "/tmp/worker.js"); 0`,
		`require("net").connect(6379, "127.0.0.1").write("CLIENT SETNAME one\r\nBLPOP rq:queue:default 0\r\n")`))
	eventually(t, "it would be started again if it left", func() bool {
		time.Sleep(100 * time.Millisecond)
		return s.work() == ""
	})
	require.False(t, s.web.current().mayYetFinish(s.Workers()[0]))
	require.Zero(t, s.NextWake(s.context(), time.Time{}))
	require.NoError(t, s.redis("ZADD", "rq:scheduled:default", time.Now().Add(time.Hour).Unix(), "job").Err())
	require.NoError(t, s.Freeze(s.context()))
	require.WithinDuration(t, time.Now(), s.LateWake(), time.Minute)
	s.Thaw()
	require.WithinDuration(t, time.Now().Add(time.Hour), s.NextWake(s.context(), time.Time{}), time.Minute)
	require.Zero(t, s.LateWake())
}
