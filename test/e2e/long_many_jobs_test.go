//go:build long

package e2e

import (
	"fmt"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/user/dev"
	"tidewell/test/harness"
)

func TestEachQueueRunsItsJobsOnceThroughPlannedSteps(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 4})
	folders := map[string]string{
		"bullmq": bullMQFolder(t), "sidekiq": queueFolder(t, "sidekiq"), "boss": pgBossFolder(t, "10.4.2"),
		"rq":     pythonFolder(t, "rq", "", "worker: "+rqWorker),
		"celery": pythonFolder(t, "celery", "", "worker: /usr/bin/python3 -m celery -A celery_jobs worker --concurrency 2"),
	}
	worker, err := os.ReadFile(folders["bullmq"] + "/worker.js")
	require.NoError(t, err)
	harness.WriteFiles(t, folders["bullmq"], map[string]string{ // a worker that dies at the signal has its job run again, by BullMQ's design
		"worker.js": strings.Replace(string(worker), "new Worker", "const worker = new Worker", 1) + "process.on('SIGTERM', () => worker.close().then(() => process.exit()));",
	})
	home, entry := c.Nodes[0], c.Nodes[1]
	lines := map[string]map[string]bool{} // of each app's log, which stays behind in a drain
	for name, folder := range folders {
		c.Deploy(name, folder, "--idle", "3s", "--node", home.Name)
		lines[name] = map[string]bool{}
	}
	job := regexp.MustCompile(`(began|ended) (job\d+)`)
	linesOf := func(name, event string) map[string][]string {
		for line := range strings.Lines(c.Tidewell("logs", name, "--lines", "2000")) {
			lines[name][strings.TrimSpace(line)] = true // the last has no line end, until another follows
		}
		found := map[string][]string{}
		for line := range lines[name] {
			if match := job.FindStringSubmatch(line); match != nil && match[1] == event {
				found[match[2]] = append(found[match[2]], line)
			}
		}
		return found
	}
	forEach := func(step func(name string)) func() {
		return func() {
			for name := range folders {
				step(name)
			}
		}
	}
	const perStep = 50
	for round, step := range []func(){
		forEach(func(name string) { _ = c.Command("sleep", name).Run() }),
		forEach(func(name string) { c.Tidewell("env", "set", name, "A=1") }),
		forEach(func(name string) { crawl(t, entry, name) }),
		func() {
			forEach(func(name string) { linesOf(name, "began") })()
			c.Tidewell("drain", home.Name)
		},
	} {
		forEach(func(name string) {
			for i := range perStep {
				require.Equal(t, http.StatusOK, c.GetPatiently(entry, name, fmt.Sprintf("/add?name=job%d&work=0&delay=%d", round*perStep+i, i%5+i/25*30)).Status)
			}
		})()
		time.Sleep(time.Duration(round/2) * 20 * time.Second) // so the last two steps meet sleepers
		step()
		forEach(func(name string) {
			require.EventuallyWithT(t, func(t *assert.CollectT) {
				assert.Len(t, linesOf(name, "ended"), (round+1)*perStep)
			}, 3*time.Minute, time.Second, "%s, step %d", name, round)
		})()
	}
	forEach(func(name string) {
		awaitState(c, name, app.Asleep)
		for job, runs := range linesOf(name, "began") {
			assert.Len(t, runs, 1, "%s: %s", name, job)
		}
	})()
}

func crawl(t *testing.T, entry *dev.Node, name string) {
	request, err := harness.NewRequest(t.Context(), entry, http.MethodGet, name, "/?name=none&work=0&delay=0", nil)
	require.NoError(t, err)
	request.Header.Set("User-Agent", "Googlebot/2.1")
	response, err := harness.HTTP.Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
}
