package host

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/host/queues"
	"tidewell/internal/host/service"
	"tidewell/internal/known"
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

func (s *testStack) releaseWith(library string) app.Release {
	next := s.nextRelease("green")
	next.Schedulers = []string{library}
	next.Workers = []app.Worker{{Name: "worker", Argv: shell("touch /tmp/begun; sleep infinity")}}
	return next
}

// tunnel opens a connection to the cache that may be a worker's outside.
func (s *testStack) tunnel() net.Conn {
	conn, err := s.Dial(s.context(), app.Cache)
	require.NoError(s.t, err)
	s.t.Cleanup(func() { _ = conn.Close() })
	return conn
}

// lockedStack has just been deployed, or booted, beside the lock of a scheduler that may be behind the tunnel.
func lockedStack(t *testing.T, isDeployed bool) (_ *testStack, tunnel net.Conn) {
	s := workerStack(t)
	s.plant("SET rq:scheduler-lock:default 1 EX 61")
	next, tunnel := s.releaseWith("django-rq"), s.tunnel()
	if isDeployed {
		s.deploy(next)
	} else {
		s.SetRelease(next, s.bundleDir)
	}
	s.eval("1")
	time.Sleep(time.Second)
	require.False(t, s.workerHasBegun())
	return s, tunnel
}

func (s *testStack) workerHasBegun() bool {
	return s.eval(`+require("fs").existsSync("/tmp/begun")`) == "1"
}

func TestWorkersWaitForTheLockOfRQsScheduler(t *testing.T) {
	t.Parallel()
	for name, isDeployed := range map[string]bool{"deploy": true, "boot": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, _ := lockedStack(t, isDeployed)
			require.NoError(t, s.redis("PEXPIRE", "rq:scheduler-lock:default", 1).Err())
			eventually(t, "the worker runs", s.workerHasBegun)
		})
	}
	t.Run("not if it is renewed", func(t *testing.T) {
		t.Parallel()
		s, _ := lockedStack(t, true)
		eventually(t, "the worker runs", func() bool {
			time.Sleep(300 * time.Millisecond)
			require.NoError(t, s.redis("EXPIRE", "rq:scheduler-lock:default", 61).Err())
			return s.workerHasBegun()
		})
	})
	t.Run("not if nobody can hold it", func(t *testing.T) {
		t.Parallel()
		s, tunnel := lockedStack(t, false)
		ends := time.Now().Add(time.Duration(s.redis("PTTL", "rq:scheduler-lock:default").Val().(int64)) * time.Millisecond)
		require.NoError(t, tunnel.Close())
		_, err := fmt.Fprintf(s.tunnel(), "AUTH %s %s\r\n", service.RedisReader, s.cache.readerPassword()) // as it tends a durable one
		require.NoError(t, err)
		eventually(t, "the worker runs", s.workerHasBegun)
		require.Greater(t, time.Until(ends), time.Second)
		require.Zero(t, s.redis("EXISTS", "rq:scheduler-lock:default").Val())
	})
	t.Run("not through a sleep", func(t *testing.T) {
		t.Parallel()
		s, _ := lockedStack(t, true)
		s.sleep()
		eventually(t, "the worker runs", s.workerHasBegun)
		require.Equal(t, FromImage, s.Part(app.Web).Origin)
		require.EqualValues(t, 1, s.redis("EXISTS", "rq:scheduler-lock:default").Val())
	})
}

func TestRQsWorkersWaitForAnOldVersionThatHasNoLock(t *testing.T) {
	t.Parallel()
	s := workerStack(t)
	request, err := s.Dial(s.context(), app.Web)
	require.NoError(t, err)
	s.deploy(s.releaseWith(app.RQ))
	time.Sleep(time.Second)
	require.False(t, s.workerHasBegun(), "the old scheduler may have lost its lock in a sleep")
	require.NoError(t, request.Close())
	eventually(t, "the worker runs", s.workerHasBegun)
}

func TestTheTasksOfDeadCeleryWorkersAreGivenBack(t *testing.T) {
	t.Parallel()
	for claimedAt, hasTunnel := range map[int64]bool{1: false, time.Now().Unix() - 60: true} {
		s := workerStack(t)
		later := time.Now().Add(time.Hour).Unix()
		s.plant("SADD _kombu.binding.celery.pidbox x", fmt.Sprint("ZADD unacked_index ", max(claimedAt, 1e9), " dead ", later, " own"))
		if hasTunnel {
			s.tunnel()
		}
		s.mu.Lock()
		s.release = s.releaseWith(app.Celery)
		s.mu.Unlock()
		s.crash(app.Web)
		eventually(t, "the worker runs", s.workerHasBegun)
		require.Equal(t, []any{float64(claimedAt), float64(later)}, s.redis("ZMSCORE", "unacked_index", "dead", "own").Val())
	}
}

func TestOnlyRQsListsAndSortedSetsCanHideWork(t *testing.T) {
	t.Parallel()
	s := workerStack(t)
	read := func(commands ...string) queues.Outlook {
		s.plant(append(commands, "SADD rq:queues rq:queue:a")...)
		outlook, err := s.cache.readQueues(s.context(), queues.Workers{PortOwners: unknownOwners})
		require.NoError(t, err)
		return outlook
	}
	require.Empty(t, read("HSET rq:scheduler:name pid 1", "SET rq:clean_started_registry:a 1", "SADD rq:rl-keys k", "HSET rq:rl:k concurrency 1").Unforeseen)
	require.Contains(t, read("ZADD rq:rl:k:rate_limited 1 job").Unforeseen, "does not know")
	due := time.Now().Add(time.Hour).Truncate(time.Second)
	outlook := read(fmt.Sprint("ZADD rq:scheduled:a 1 overdue ", due.Unix(), " later"))
	require.Contains(t, outlook.Unforeseen, "overdue")
	require.Equal(t, due, outlook.Next)
}

// celeryStandIn answers the node's questions as a worker does whose only periodic task was added to the defaults.
const celeryStandIn = `const send = (to, ...words) => to.write("*" + words.length + "\r\n" + words.map(w => "$" + w.length + "\r\n" + w + "\r\n").join(""));
	const [questions, replies] = [0, 1].map(() => require("net").connect(6379, "127.0.0.1"));
	send(questions, "SUBSCRIBE", "/0.celery.pidbox");
	questions.on("data", text => {
		const body = /"body": "(.*?)"/.exec(text);
		if (!body) return;
		const asked = JSON.parse(atob(body[1]));
		const answer = {stats: {pid: process.pid}, conf: asked.arguments.with_defaults ? {beat_schedule: {tick: {}}, retries: 7777} : {}}[asked.method] ?? [];
		send(replies, "LPUSH", asked.reply_to.routing_key, JSON.stringify({body: btoa(JSON.stringify({one: answer}).replace("7777", "Infinity")), headers: {ticket: asked.ticket}}));
	}); 0`

func TestBeatsScheduleIsAskedForWithTheDefaults(t *testing.T) {
	t.Parallel()
	s := workerStack(t)
	s.plant("SADD _kombu.binding.celery.pidbox x")
	s.eval(celeryStandIn)
	eventually(t, "beat is seen", func() bool {
		outlook, err := s.cache.readQueues(s.context(), queues.Workers{PortOwners: unknownOwners, Titles: s.web.current().titles})
		return err == nil && strings.Contains(outlook.Unforeseen, "Celery's beat")
	})
}

func TestADeployGivesBackWhatTheOldCeleryWorkersHeld(t *testing.T) {
	t.Parallel()
	s := workerStack(t)
	s.plant("ZADD unacked_index 1000000000 before") // a worker that begins to stop takes its binding away
	request, err := s.Dial(s.context(), app.Web)
	require.NoError(t, err)
	s.deploy(s.releaseWith(app.Celery))
	require.NoError(t, s.redis("ZADD", "unacked_index", float64(time.Now().UnixMilli()+1)/1000, "meanwhile").Err())
	require.NoError(t, request.Close())
	eventually(t, "the worker runs", s.workerHasBegun)
	claimed := func(task string) any { return s.redis("ZSCORE", "unacked_index", task).Val() }
	require.InDelta(t, 1, claimed("before"), 0)
	require.InDelta(t, 1, claimed("meanwhile"), 0)
}

func TestAWorkerThatDiesAloneGivesBackWhatNoOtherCanHold(t *testing.T) {
	t.Parallel()
	s := workerStack(t)
	next := s.releaseWith(app.Celery)
	next.Workers[0].Argv = shell("touch /tmp/begun; until rm /tmp/die 2>/dev/null; do sleep 0.1; done; exit 1")
	s.deploy(next)
	eventually(t, "the worker runs", s.workerHasBegun)
	s.spec.Release = next
	claim := func(task string, at time.Time) {
		require.NoError(t, s.redis("ZADD", "unacked_index", float64(at.UnixMilli())/1000, task).Err())
	}
	claimed := func(task string) float64 { return s.redis("ZSCORE", "unacked_index", task).Val().(float64) }
	s.eval(`require("net").connect(6379, "127.0.0.1").write("BRPOP celery 0\r\n"); 0`)
	eventually(t, "another worker takes tasks", func() bool { return strings.Contains(s.redis("CLIENT", "LIST").String(), "cmd=brpop") })
	claim("dead", time.Now().Add(-time.Hour))
	claim("alive", time.Now())
	s.sleep()
	s.eval(`require("fs").writeFileSync("/tmp/die", "")`)
	eventually(t, "the dead worker's task is given back", func() bool { return claimed("dead") == 1 })
	assert.Greater(t, claimed("alive"), 1.0)

	claim("of the younger of two", time.Now())
	claim("deadly", time.Now().Add(-time.Hour))
	s.eval(`require("fs").writeFileSync("/tmp/die", "")`)
	eventually(t, "it has started again", func() bool { return s.Workers()[0].Restarts == 2 })
	assert.Greater(t, claimed("deadly"), 1.0, "a task that kills its worker is not given back again and again")
	left := claimed("of the younger of two")
	known.Bug(t, "killed-celery-worker-strands-tasks", func(t known.T) { assert.InDelta(t, 1, left, 0) })
}

func TestATaskThatKillsTheAppIsNotGivenBackAtEachBoot(t *testing.T) {
	t.Parallel()
	s := workerStack(t)
	s.deploy(s.releaseWith(app.Celery))
	for _, want := range []float64{1, 1e9} {
		eventually(t, "the worker runs", s.workerHasBegun)
		require.NoError(t, s.redis("ZADD", "unacked_index", 1e9, "deadly").Err())
		s.crash(app.Web)
		eventually(t, "it boots again", func() bool { return s.Ensure(s.context(), app.Web) == nil })
		eventually(t, "the worker runs again", s.workerHasBegun)
		require.InDelta(t, want, s.redis("ZSCORE", "unacked_index", "deadly").Val(), 0)
	}
}
