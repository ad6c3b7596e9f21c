package host

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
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

func TestJobsOfRQAndCeleryAreCounted(t *testing.T) {
	t.Parallel()
	s := workerStack(t)
	const rq, celery = "SADD rq:queues rq:queue:a", "SADD _kombu.binding.celery key\x06\x16\x06\x16mail"
	for _, c := range []struct {
		jobs     int64
		commands []string
	}{
		{0, []string{rq, "ZADD rq:finished:a 1 x", "HSET rq:job:x status finished", "SET rq:scheduler-lock:a 1"}},
		{5, []string{rq, "RPUSH rq:queue:a x y", "ZADD rq:scheduled:a 1 z", "ZADD rq:deferred:a 1 v", "ZADD rq:wip:a 1 w"}},
		{1, []string{"ZADD rq:scheduler:scheduled_jobs 1 x"}},
		{0, []string{"HSET unacked own 1", "RPUSH celery own"}},
		{0, []string{"SADD _kombu.binding.celeryev #\x06\x16\x06\x16events", "RPUSH events x"}},
		{4, []string{celery, "SADD _kombu.binding.other \x06\x16\x06\x16mail", "RPUSH mail x y", "RPUSH mail\x06\x163 z", "HSET unacked tag 1"}},
		{2, []string{"SADD shop:_kombu.binding.celery \x06\x16\x06\x16celery", "RPUSH shop:celery x", "HSET shop:unacked tag 1"}},
	} {
		s.plant(c.commands...)
		jobs, err := s.CountJobs(s.context())
		require.NoError(t, err)
		require.Equal(t, c.jobs, jobs, "%q", c.commands)
	}
	for _, unknown := range []string{"ZADD rq:later:a 1 x", "SADD _kombu.binding.celery key::mail"} {
		s.plant(rq, unknown)
		_, err := s.CountJobs(s.context())
		require.ErrorContains(t, err, "the node does not")
	}
}

// lockedStack has just been deployed, or booted, beside the lock of a scheduler that has died.
func lockedStack(t *testing.T, isDeployed bool) *testStack {
	s := workerStack(t)
	s.plant("SET rq:scheduler-lock:default 1 EX 61")
	next := s.nextRelease("green")
	next.Schedulers = []string{"django-rq"}
	next.Workers = []app.Worker{{Name: "worker", Argv: shell("touch /tmp/begun; sleep infinity")}}
	if isDeployed {
		s.deploy(next)
	} else {
		s.SetRelease(next, s.bundleDir)
	}
	s.eval("1")
	time.Sleep(time.Second)
	require.False(t, s.workerHasBegun())
	return s
}

func (s *testStack) workerHasBegun() bool {
	return s.eval(`+require("fs").existsSync("/tmp/begun")`) == "1"
}

func TestWorkersWaitForTheLockOfRQsScheduler(t *testing.T) {
	t.Parallel()
	for name, isDeployed := range map[string]bool{"deploy": true, "boot": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := lockedStack(t, isDeployed)
			require.NoError(t, s.redis("PEXPIRE", "rq:scheduler-lock:default", 1).Err())
			eventually(t, "the worker runs", s.workerHasBegun)
		})
	}
	t.Run("not if it is renewed", func(t *testing.T) {
		t.Parallel()
		s := lockedStack(t, true)
		eventually(t, "the worker runs", func() bool {
			time.Sleep(300 * time.Millisecond)
			require.NoError(t, s.redis("EXPIRE", "rq:scheduler-lock:default", 61).Err())
			return s.workerHasBegun()
		})
	})
	t.Run("not through a sleep", func(t *testing.T) {
		t.Parallel()
		s := lockedStack(t, true)
		s.sleep()
		eventually(t, "the worker runs", s.workerHasBegun)
		require.Equal(t, FromImage, s.Part(app.Web).Origin)
		require.EqualValues(t, 1, s.redis("EXISTS", "rq:scheduler-lock:default").Val())
	})
}
