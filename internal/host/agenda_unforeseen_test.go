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

// obeyScript writes its pid to a file, and then starts a child for each script that is left under its name.
const obeyScript = `const fs = require("fs"), own = "/tmp/" + process.argv[1];
fs.writeFileSync(own + ".pid", String(process.pid));
setInterval(() => {
	if (!fs.existsSync(own + ".js")) return;
	require("child_process").spawn(process.execPath, ["-e", fs.readFileSync(own + ".js", "utf8")]);
	fs.unlinkSync(own + ".js");
}, 20)`

func obeyingStack(t *testing.T, lines ...string) *testStack {
	s := puppetStack(t, Options{})
	for _, line := range lines {
		s.spec.Release.Workers = append(s.spec.Release.Workers, app.Worker{Name: line, Argv: []string{"node", "-e", obeyScript, line}})
	}
	s.restart()
	s.eval("1")
	s.setUptime(time.Hour)
	return s
}

func (s *testStack) pidOfLine(line string) (pid string) {
	eventually(s.t, "the worker runs", func() bool {
		pid = s.eval(fmt.Sprintf(`try { +require("fs").readFileSync("/tmp/%s.pid") } catch { 0 }`, line))
		return pid != "0"
	})
	return pid
}

func TestEachWorkerNeedsAProcessThatTakesFromBullMQ(t *testing.T) {
	t.Parallel()
	s := obeyingStack(t, "one", "two")
	s.plant() // an empty queue q, which is cQ== in base64
	clients := 0
	connect := func(line string, names ...string) {
		code := fmt.Sprintf(`for (const name of "%s".split(" ")) require("net").connect(6379, "127.0.0.1").write("CLIENT SETNAME " + name + "\r\nBZPOPMIN m 0\r\n")`, strings.Join(names, " "))
		switch line {
		case "server":
		case "server's child":
			code = fmt.Sprintf(`require("child_process").spawn(process.execPath, ["-e", %q])`, code)
		default:
			code = fmt.Sprintf(`require("fs").writeFileSync("/tmp/next", %q); require("fs").renameSync("/tmp/next", "/tmp/%s.js")`, code, line)
		}
		s.eval(code + "; 0")
		clients += len(names)
		eventually(t, "they wait", func() bool {
			return strings.Contains(s.redis("INFO").String(), fmt.Sprint("blocked_clients:", clients))
		})
	}
	connect("one", "bull:cQ==", "bull:cQ==")
	connect("two", "bull:cQ==:qe", "bull:b3RoZXI=")
	require.Contains(t, s.work(), "a worker's jobs", "a listener and another library take no jobs")
	for _, line := range []string{"one", "server", "server's child"} {
		connect(line, "bull:cQ==")
		require.Contains(t, s.work(), "a worker's jobs", "a process of %s stands in for two", line)
	}
	connect("two", "bull:cQ==:w:mailer")
	require.Empty(t, s.work())
	s.sleep()
	s.eval("1")
	s.redis("PING")
	s.setUptime(time.Hour)
	require.Empty(t, s.work(), "the lines are known after a wake")
}

func TestASidekiqVouchesOnlyForTheLineThatStartedIt(t *testing.T) {
	t.Parallel()
	s := obeyingStack(t, "worker", "clock")
	s.plant()
	report := func(name, pid string) {
		thread, err := s.Dial(s.context(), app.Cache)
		require.NoError(t, err)
		t.Cleanup(func() { _ = thread.Close() })
		_, err = fmt.Fprint(thread, "BRPOP queue:default 0\r\n")
		require.NoError(t, err)
		require.NoError(t, s.redis("HSET", name, "info", `{"concurrency":1,"pid":`+pid+`}`).Err())
		require.NoError(t, s.redis("SADD", "processes", name).Err())
		eventually(t, "Sidekiq is idle", func() bool { return !strings.Contains(s.work(), "Sidekiq") })
	}
	report("first", s.pidOfLine("worker"))
	for name, pid := range map[string]string{"second": s.pidOfLine("worker"), "server's": s.eval("process.pid"), "ended": "99999"} {
		report(name, pid)
		require.Contains(t, s.work(), "a worker's jobs", name)
	}
	report("clock's", s.pidOfLine("clock"))
	require.Empty(t, s.work())
}

func TestSidekiqCronIsReadInEachOfItsNamespaces(t *testing.T) {
	t.Parallel()
	s := obeyingStack(t, "worker")
	s.plant("SADD processes one", `HSET one info {"concurrency":1,"pid":`+s.pidOfLine("worker")+`}`, "SADD cron_jobs:billing cron_job:billing:report")
	thread, err := s.Dial(s.context(), app.Cache)
	require.NoError(t, err)
	defer thread.Close()
	_, err = fmt.Fprint(thread, "BRPOP queue:default 0\r\n")
	require.NoError(t, err)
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
