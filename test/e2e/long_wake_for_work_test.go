//go:build long

package e2e

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/test/harness"
)

func pgBossFolder(t *testing.T, version string) string {
	dir := queueFolder(t, "pgboss")
	harness.WriteFiles(t, dir, map[string]string{"package.json": `{"private": true, "dependencies": {"pg-boss": "` + version + `"}}`})
	output, err := exec.Command("npm", "install", "--prefix", dir, "--omit=optional", "--prefer-offline", "--no-audit").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return dir
}

func TestPGBossSleepsBetweenItsJobs(t *testing.T) {
	scenarios := map[string]scenario{}
	for _, version := range []string{"10.0.0", "10.4.2", "11.1.2", "12.45.0"} {
		suffix := strings.ReplaceAll(version, ".", "-")
		scenarios["jobs-"+suffix] = func(t *testing.T, c *harness.Cluster, name string) {
			c.Deploy(name, pgBossFolder(t, version), "--idle", "3s")
			jobsRunOnceAndOnTime(t, c, name, "a pg-boss job is running")
			require.NotContains(t, c.Tidewell("logs", name), "pg-boss error")

			c.SQL(name, `UPDATE pgboss.job SET state = 'created', data = '{"name": "again", "work": 0}' WHERE data->>'name' = 'long'`)
			awaitLog(c, name, "ended again")
		}
		scenarios["rule-"+suffix] = func(t *testing.T, c *harness.Cluster, name string) {
			c.Deploy(name, pgBossFolder(t, version), "--idle", "3s")
			c.Get(c.Live(), name, "/schedule?name=nightly&work=0&delay=110")
			awaitState(c, name, app.Asleep)
			require.Empty(t, starts(t, c, name, "nightly"))
			awaitLog(c, name, "ended nightly")
			awaitState(c, name, app.Asleep)
			require.Len(t, starts(t, c, name, "nightly"), 1)
			t.Log("milliseconds late:", starts(t, c, name, "nightly"))
		}
	}
	runTogether(t, scenarios)
}

// pythonFolder uses Debian's packages, or with a version those of conda-forge, which are all plain Python.
func pythonFolder(t *testing.T, library, version, workers string) string {
	dir := queueFolder(t, "python-queues")
	harness.WriteFiles(t, dir, map[string]string{
		"requirements.txt": library, "tidewell.toml": "runtime = 'none'\nidle = '3s'\n[env]\nPYTHONPATH = 'lib'\nPYTHONUNBUFFERED = '1'",
		"Procfile": "web: /usr/bin/python3 web.py " + library + "\n" + workers,
	})
	if version != "" {
		output, err := exec.Command("sh", "-c", `micromamba create --yes --prefix "$0" --channel conda-forge python=3.11 redis-py "$1" && mv "$0/lib/python3.11/site-packages" "$2/lib" && rm -r "$0"`,
			filepath.Join(harness.TempDir(t), "conda"), library+"="+version, dir).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	return dir
}

// rqWorker's record, its socket's timeout and its scheduler's lock all run out in a sleep of 90 s.
const rqWorker = "/usr/bin/python3 -c 'from rq.cli import main; main()' worker --with-scheduler --worker-ttl 25"

func awaitReason(c *harness.Cluster, name, reason string) {
	c.Eventually(reason, func() bool { return strings.Contains(c.Status(name).AwakeBecause, reason) })
}

func TestRQSleepsBetweenItsJobs(t *testing.T) {
	scenarios := map[string]scenario{
		"two-schedulers": func(t *testing.T, c *harness.Cluster, name string) {
			c.Deploy(name, pythonFolder(t, "rq", "", "one: "+rqWorker+"\ntwo: "+rqWorker))
			awaitReason(c, name, "the lock of RQ's scheduler")
		},
		"django": func(t *testing.T, c *harness.Cluster, name string) {
			c.Deploy(name, pythonFolder(t, "django-rq", "", "worker: /usr/bin/python3 -m django rqworker --settings settings --with-scheduler default mail"))
			jobsRunOnceAndOnTime(t, c, name, "an RQ job is running")
		},
		"doubts": func(t *testing.T, c *harness.Cluster, name string) {
			c.Deploy(name, pythonFolder(t, "rq", "", "worker: "+rqWorker))
			for reason, command := range map[string][]string{
				`does not know RQ's key "rq:scheduler:scheduled_jobs"`: {"ZADD", "rq:scheduler:scheduled_jobs", "1", "a"},
				`overdue in the queue "other"`:                         {"ZADD", "rq:scheduled:other", "1", "a"},
				`waits in RQ's queue "other"`:                          {"RPUSH", "rq:queue:other", "a"},
			} {
				c.Tidewell(append([]string{"redis", name}, command...)...)
				awaitReason(c, name, reason)
				c.Tidewell("redis", name, "DEL", command[1])
				awaitState(c, name, app.Asleep)
			}
		},
	}
	for name, version := range map[string]string{"debians": "", "newest": "2.4.1"} {
		scenarios[name] = func(t *testing.T, c *harness.Cluster, name string) {
			c.Deploy(name, pythonFolder(t, "rq", version, "worker: "+rqWorker))
			jobsRunOnceAndOnTime(t, c, name, "an RQ job is running")
		}
	}
	runTogether(t, scenarios)
}

func TestCelerySleepsWhileItsWorkersHoldNothing(t *testing.T) {
	const worker = "worker: /usr/bin/python3 -m celery -A celery_jobs worker --concurrency 2 "
	scenarios := map[string]scenario{}
	for name, c := range map[string]struct{ line, reason string }{
		"beat":      {worker + "--beat --schedule /tmp/beat", "Celery's beat"},
		"rules":     {strings.Replace(worker, "/usr", "RULE=1 /usr", 1), "Celery's beat"},
		"elsewhere": {strings.Replace(worker, "/usr", "BROKER=memory:// /usr", 1), "when a worker's jobs are due"},
	} {
		scenarios[name] = func(t *testing.T, cluster *harness.Cluster, name string) {
			cluster.Deploy(name, pythonFolder(t, "celery", "", c.line))
			awaitLog(cluster, name, "worker is ready")
			time.Sleep(10 * time.Second)
			awaitReason(cluster, name, c.reason)
			require.NotContains(t, cluster.Get(cluster.Live(), name, "/?name=a&work=0&delay=0").Wake(), "image")
		}
	}
	for name, kind := range map[string]struct{ version, options, reason string }{
		"debians": {"", "", "a Celery task is running"},
		"newest":  {"5.6.3", "", "a Celery task is running"},
		"threads": {"", "--pool threads --without-gossip --without-mingle --without-heartbeat", "a Celery task is running"},
		"solo":    {"", "--pool solo", "a Celery worker did not tell"},
	} {
		scenarios[name] = func(t *testing.T, c *harness.Cluster, name string) {
			c.Deploy(name, pythonFolder(t, "celery", kind.version, worker+kind.options))
			for _, job := range []struct{ name, query, reason string }{{"long", "work=30&delay=0", kind.reason}, {"later", "work=0&delay=30", "holds a task in its memory"}} {
				awaitState(c, name, app.Asleep)
				require.Zero(t, c.Status(name).NextWake)
				time.Sleep(20 * time.Second) // which outlasts its heartbeats
				require.Equal(t, "image", c.Get(c.Live(), name, "/add?name="+job.name+"&"+job.query).Wake())
				awaitReason(c, name, job.reason)
				awaitState(c, name, app.Asleep)
				require.Contains(t, c.Tidewell("logs", name), "ended "+job.name)
				require.Len(t, starts(t, c, name, job.name), 1)
				requireOnTime(t, starts(t, c, name, job.name))
			}
			require.Equal(t, 1, strings.Count(c.Tidewell("logs", name), "worker is ready"))
		}
	}
	runTogether(t, scenarios)
}

func TestADelayedJobRunsOnTimeThoughItsHomeHasDied(t *testing.T) {
	t.Parallel()
	for name, folder := range map[string]func(*testing.T) string{
		"pgboss": func(t *testing.T) string { return pgBossFolder(t, "12.45.0") },
		"rq":     func(t *testing.T) string { return pythonFolder(t, "rq", "", "worker: "+rqWorker) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := harness.Start(t, harness.Options{})
			c.Deploy(name, folder(t), "--idle", "3s")
			for _, job := range []string{"alive", "dead"} {
				c.Get(c.Live(), name, "/add?work=0&delay=45&name="+job)
				home := c.Owner(name)
				awaitState(c, name, app.Asleep)
				if job == "dead" {
					time.Sleep(time.Until(c.Status(name).NextWake) - time.Second) // too late for the others to hear of it
					home.Kill()
				}
				c.Eventually("the job has run", func() bool { // the log is the home's
					log, _ := c.Command("logs", name).Output()
					return strings.Contains(string(log), "ended "+job)
				})
				late := starts(t, c, name, job)
				t.Log("milliseconds late with the home", job, late)
				require.Len(t, late, 1)
				require.Less(t, late[0], 5000)
			}
		})
	}
}

// awaitEnd outlasts a lock of RQ's, and Celery's time between two looks for lost tasks.
func awaitEnd(t *testing.T, c *harness.Cluster, name, job string) (lateMilli int) {
	require.Eventually(t, func() bool {
		log, _ := c.Command("logs", name).Output()
		return strings.Contains(string(log), "ended "+job)
	}, 3*time.Minute, time.Second)
	late := starts(t, c, name, job)
	t.Log("milliseconds late:", job, late)
	require.Len(t, late, 1)
	return late[0]
}

func requireDropsOne(t *testing.T, c *harness.Cluster, name string) {
	c.Tidewell("mark", name, "here")
	preview, _ := c.Command("rewind", name, "--to", "here").CombinedOutput()
	require.Contains(t, string(preview), "RQ and Celery that this drops: 1.")
}

func TestRQsSchedulerOutlivesAReleaseAndACrash(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	c.Deploy("rq", pythonFolder(t, "rq", "", "worker: "+rqWorker), "--idle", "1h")
	c.Get(c.Live(), "rq", "/add?work=0&delay=0&name=first")
	awaitEnd(t, c, "rq", "first")
	c.Get(c.Live(), "rq", "/add?work=0&delay=25&name=released")
	requireDropsOne(t, c, "rq")
	c.Tidewell("env", "set", "rq", "A=1")
	require.Less(t, awaitEnd(t, c, "rq", "released"), 5000)
	c.Get(c.Live(), "rq", "/add?work=0&delay=20&name=crashed")
	c.Owner("rq").Kill()
	require.Less(t, awaitEnd(t, c, "rq", "crashed"), 20_000, "the dead scheduler's lock would last for 41 s more")
}

func TestACeleryCountdownComesBackAfterACrash(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	c.Deploy("celery", pythonFolder(t, "celery", "", "worker: VISIBILITY=3600 /usr/bin/python3 -m celery -A celery_jobs worker --concurrency 2"))
	awaitLog(c, "celery", "worker is ready")
	c.Get(c.Live(), "celery", "/add?work=0&delay=40&name=held")
	awaitReason(c, "celery", "holds a task in its memory")
	requireDropsOne(t, c, "celery")
	c.Owner("celery").Kill()
	awaitEnd(t, c, "celery", "held")
}
