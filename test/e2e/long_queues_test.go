//go:build long

package e2e

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/lab/machine"
	"tidewell/internal/user/dev"
	"tidewell/internal/wait"
	"tidewell/test/harness"
)

// ownDisks moves each node to a disk whose power can be cut.
func ownDisks(t *testing.T, c *harness.Cluster) map[*dev.Node]*machine.Disk {
	disks := map[*dev.Node]*machine.Disk{}
	for _, n := range c.Nodes {
		n.Stop(c.Context())
		require.NoError(t, os.Rename(n.Dir, n.Dir+".first"))
		disk, err := machine.NewDisk(n.Dir+".disk", n.Dir, 4<<30)
		require.NoError(t, err)
		t.Cleanup(func() { c.Kill(); require.NoError(t, disk.Close()) })
		require.NoError(t, exec.Command("sh", "-c", `cp -a "$0.first/." "$0" && sync -f "$0"`, n.Dir).Run())
		disks[n] = disk
		c.Restart(n)
	}
	return disks
}

// producer keeps adding jobs that are not due, and notes those that were acknowledged.
type producer struct {
	mu           sync.Mutex
	acknowledged []string
}

func (p *producer) run(ctx context.Context, n *dev.Node, name string) {
	for i := 0; wait.For(ctx, 10*time.Millisecond); i++ {
		job := fmt.Sprintf("job-%s-%d", n.Name, i)
		if reply, err := harness.Send(ctx, n, http.MethodGet, name, "/add?work=0&delay=9999&name="+job, ""); err == nil && reply.Status == http.StatusOK {
			p.mu.Lock()
			p.acknowledged = append(p.acknowledged, job)
			p.mu.Unlock()
		}
	}
}

func (p *producer) count() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.acknowledged)
}

func TestAcknowledgedJobsSurviveKillsAndPowerCuts(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	disks := ownDisks(t, c)
	cutPower := func(nodes ...*dev.Node) {
		for _, n := range nodes {
			n.Signal(syscall.SIGSTOP)
		}
		for _, n := range nodes {
			require.NoError(t, disks[n].CutPower())
			n.Kill()
		}
		for _, n := range nodes {
			require.NoError(t, disks[n].Remount())
		}
		c.Restart(nodes...)
	}
	c.Deploy("bullmq", bullMQFolder(t))
	c.Deploy("sidekiq", queueFolder(t, "sidekiq"))
	listJobs := map[string][]string{
		"bullmq":  {"SORT", "own:jobs:delayed", "BY", "nosort", "GET", "own:jobs:*->name"},
		"sidekiq": {"ZRANGE", "schedule", "0", "-1"},
	}
	for name, list := range listJobs {
		var jobs producer
		var producers sync.WaitGroup
		ctx, stop := context.WithCancel(t.Context())
		for _, n := range c.Nodes {
			producers.Go(func() { jobs.run(ctx, n, name) })
		}
		for _, fault := range []func(){
			func() { _ = c.Command("redis", name, "SHUTDOWN", "NOSAVE").Run() },
			func() { c.Restart(c.Owner(name)) },
			func() { cutPower(c.Owner(name)) },
			func() { cutPower(c.Nodes...) },
			func() { c.Tidewell("redis", name, "BGREWRITEAOF"); cutPower(c.Nodes...) },
			stop,
		} {
			before := jobs.count()
			c.Eventually("more jobs are taken", func() bool { return jobs.count() > before+200 })
			fault()
		}
		stop()
		producers.Wait()

		c.GetPatiently(c.Live(), name, "/add?name=last&work=0&delay=15")
		cutPower(c.Nodes...)
		awaitLog(c, name, "ended last") // with no visitor

		held := map[string]int{}
		for _, job := range regexp.MustCompile(`job-[\w-]+`).FindAllString(c.Tidewell(append([]string{"redis", name}, list...)...), -1) {
			held[job]++
		}
		for _, job := range jobs.acknowledged {
			require.Equal(t, 1, held[job], "%s of %s", job, name)
		}
		t.Logf("%s: %d jobs acknowledged, %d held", name, jobs.count(), len(held))
	}
}

func TestADurableCacheOnAFullDiskRefusesWritesAndLosesNone(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1})
	ownDisks(t, c)
	c.Deploy("shop", harness.NodeApp(t, nil), "--redis", "durable")
	c.Tidewell("redis", "shop", "CONFIG", "SET", "rdbcompression", "no") // or a rewrite would shrink these values to nothing
	filler := c.Live().Dir + "/filler"
	var disk syscall.Statfs_t
	require.NoError(t, syscall.Statfs(c.Live().Dir, &disk))
	require.NoError(t, exec.Command("fallocate", "-l", fmt.Sprint(int64(disk.Bavail)*disk.Bsize-500<<20), filler).Run())
	write := func(key int) bool {
		reply, _ := c.Command("redis", "shop", "EVAL", "return redis.call('SET', KEYS[1], string.rep('x', 8e6))", "1", fmt.Sprint(key)).Output()
		require.NotContains(t, string(reply), "OOM", "the memory was full before the disk")
		return strings.TrimSpace(string(reply)) == "OK"
	}
	keys := 0
	for write(keys) {
		keys++
	}
	awaitLog(c, "shop", "AOF write error")
	require.Equal(t, fmt.Sprint(keys), c.Tidewell("redis", "shop", "DBSIZE"))
	require.NoError(t, os.Remove(filler))
	c.Eventually("it takes writes again", func() bool { return write(keys) })
	c.Restart(c.Nodes...)
	require.Equal(t, fmt.Sprint(keys+1), c.Tidewell("redis", "shop", "DBSIZE"))
}
