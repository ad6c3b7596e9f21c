package host

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
)

func (s *testStack) setSleepAnyway(anyway bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.release.SleepAnyway = anyway
}

func TestAWorkerThatTakesFromNoKnownQueueKeepsItsStackAwake(t *testing.T) {
	t.Parallel()
	s := workerStack(t)
	s.plant(fmt.Sprint("ZADD bull:q:delayed ", time.Now().Add(time.Hour).UnixMilli()*4096, " 1"))
	s.setUptime(time.Hour)
	s.wishWake(time.Now().Add(time.Hour))
	require.Empty(t, s.work())
	s.setSleepAnyway(false)
	require.Contains(t, s.work(), "--sleep-anyway", "neither another's queue nor a wish vouches for it")
	require.WithinDuration(t, time.Now(), s.NextWake(s.context(), time.Time{}), 2*shortestSleep)
}

func TestEachWorkerNeedsAProcessThatTakesFromBullMQ(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.spec.Release.Workers = []app.Worker{{Name: "one", Argv: []string{"sleep", "infinity"}}, {Name: "two", Argv: []string{"sleep", "infinity"}}}
	s.restart()
	s.eval("1")
	s.plant() // an empty queue q, which is cQ== in base64
	s.setUptime(time.Hour)
	clients := 0
	connect := func(inChild bool, names ...string) {
		code := fmt.Sprintf(`for (const name of "%s".split(" ")) require("net").connect(6379, "127.0.0.1").write("CLIENT SETNAME " + name + "\r\nBZPOPMIN m 0\r\n")`, strings.Join(names, " "))
		if inChild {
			code = fmt.Sprintf(`require("child_process").spawn(process.execPath, ["-e", %q])`, code)
		}
		s.eval(code + "; 0")
		clients += len(names)
		eventually(t, "they wait", func() bool {
			return strings.Contains(s.redis("INFO").String(), fmt.Sprint("blocked_clients:", clients))
		})
	}
	connect(true, "bull:cQ==", "bull:cQ==")
	connect(true, "bull:cQ==:qe", "bull:b3RoZXI=")
	connect(false, "bull:cQ==")
	require.Contains(t, s.work(), "a worker's jobs", "one process, a listener, another library and the server are not two workers")
	connect(true, "bull:cQ==:w:mailer")
	require.Empty(t, s.work())
}

func TestSidekiqCronIsReadInEachOfItsNamespaces(t *testing.T) {
	t.Parallel()
	s := workerStack(t)
	s.setUptime(time.Hour)
	s.plant("SADD processes one", `HSET one info {"concurrency":1}`, "SADD cron_jobs:billing cron_job:billing:report")
	thread, err := s.Dial(s.context(), app.Cache)
	require.NoError(t, err)
	defer thread.Close()
	_, err = fmt.Fprint(thread, "BRPOP queue:default 0\r\n")
	require.NoError(t, err)
	s.setSleepAnyway(false)
	eventually(t, "Sidekiq is idle, and vouches for the worker", func() bool { return s.work() == "" })

	due := time.Now().UTC().Add(2 * time.Hour).Truncate(time.Hour)
	require.NoError(t, s.redis("HSET", "cron_job:billing:report", "cron", due.Format("4 15 * * * UTC"), "status", "enabled").Err())
	require.WithinDuration(t, due, s.NextWake(s.context(), time.Time{}), 0)
	require.NoError(t, s.redis("HSET", "cron_job:billing:report", "cron", "every day at five").Err())
	require.Regexp(t, "every day at five.*--sleep-anyway", s.work())
	require.NoError(t, s.redis("DEL", "cron_job:billing:report").Err())
	require.NoError(t, s.redis("EVAL", "for i = 1, 1000 do redis.call('SADD', 'cron_jobs:more', i) end return 1", 0).Err())
	require.Contains(t, s.work(), "only 1000")
	s.setSleepAnyway(true)
	require.Empty(t, s.work())
}

func TestAnAppWithASchedulerStaysAwakeAndBootsAgain(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.spec.Release.Schedulers = []string{"node-cron"}
	s.restart()
	s.eval("1")
	s.setUptime(time.Hour)
	require.Contains(t, s.work(), "node-cron")
	require.WithinDuration(t, time.Now(), s.NextWake(s.context(), time.Time{}), 2*shortestSleep)
	s.crash(app.Web)
	eventually(t, "it boots unasked", func() bool { return s.running()[app.Web] != nil })
	s.setUptime(-time.Hour) // which puts the next boot off
	s.crash(app.Web)
	require.WithinDuration(t, time.Now(), s.NextWake(s.context(), time.Time{}), 2*shortestSleep, "a sleep came before the boot")
	s.eval("1")
	s.setSleepAnyway(true)
	require.Empty(t, s.work())
	require.Zero(t, s.NextWake(s.context(), time.Time{}))
}

func TestNodesProcessorTimeGoesOnAfterASleep(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	for range 2 {
		s.eval(`for (const from = process.cpuUsage(); process.cpuUsage(from).user < 200000;); globalThis.before = process.cpuUsage(); 0`)
		s.sleep()
		require.Equal(t, "true", s.eval(`Object.values(process.cpuUsage(before)).every(gain => gain >= 0) && process.cpuUsage().user >= before.user`))
	}
}
