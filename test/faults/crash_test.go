package faults

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/user/dev"
	"tidewell/test/harness"
)

// keepWriting writes through the nodes until the returned function is called.
func (a *tenant) keepWriting(nodes ...*dev.Node) (stop func()) {
	var writers sync.WaitGroup
	stopped := make(chan struct{})
	for _, n := range nodes {
		writers.Go(func() {
			for {
				select {
				case <-stopped:
					return
				case <-time.After(5 * time.Millisecond):
					a.tryWrite(n, 16)
				}
			}
		})
	}
	stop = sync.OnceFunc(func() {
		close(stopped)
		writers.Wait()
	})
	a.t.Cleanup(stop)
	a.write(nodes[0])
	return stop
}

// This test is not parallel, so its deadlines have the machine before the other tests start.
func TestDeadlines(t *testing.T) {
	t.Run("a dead owner's stacks answer elsewhere", deadOwner)
	t.Run("no quorum refuses in time", noQuorum)
}

func deadOwner(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	running, sleeping := deployTenant(t, c, "running", c.Nodes[0]), deployTenant(t, c, "sleeping", c.Nodes[0])
	// A dead process's ports are closed. A dead machine is silent, as a stopped process is.
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP} {
		for _, a := range []*tenant{running, sleeping} {
			a.sleep()
			before := a.writeAndRead(c.Nodes[0]) // so that its parts depend on the node's pager
			owner := a.owner()
			via := c.Others(owner)[0]
			if a == sleeping {
				a.sleep()
				if a.awaitStandby() == via {
					via = c.Others(owner)[1] // the one without the images has further to go
				}
			}
			family := descendants(owner.PID)
			owner.Signal(signal)
			after := a.readSince(time.Now(), via)
			require.Equal(t, a == sleeping, before.Boot == after.Boot, "only a sleeping stack has an image")
			if a == sleeping {
				require.Equal(t, before, after)
			}
			owner.Kill()
			a.awaitEnd(family...) // nothing runs on without its node
			a.write(via)
			c.Restart(owner)
		}
	}
}

// The entry has only just had an answer from the home, so it sends the next request without asking.
func TestHomeThatDiesBeforeTheAppRunsCostsNoRequest(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	a := deployTenant(t, c, "tally", c.Nodes[0])
	for _, step := range []string{"wake.claiming", "wake.claimed", "resume.app"} {
		a.sleep() // the next sleep has little to save
		via := c.Others(a.owner())[0]
		a.write(via)
		home := a.owner()
		trap := c.Arm(home, step, "kill")
		a.write(via)
		a.sleep()
		require.NotEqual(t, unknown, a.tryWrite(via, 16), step)
		trap.Await()
		c.Restart(home)
		a.read(via)
	}
}

func noQuorum(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	home := c.Nodes[0]
	running, sleeping := deployTenant(t, c, "running", home), deployTenant(t, c, "sleeping", home)
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
		before := sleeping.read(home)
		sleeping.sleep()
		running.write(home)
		for _, n := range c.Others(home) {
			n.Signal(signal)
		}
		// Until the home has gone this long without a quorum it may forward a request, whose outcome is then unknown.
		time.Sleep(time.Second)

		began := time.Now()
		writes := []func() outcome{running.beginWrite(home), sleeping.beginWrite(home)}
		reply := c.Get(home, "never-deployed", "/")
		require.Equal(t, http.StatusServiceUnavailable, reply.Status, "only a quorum can say that there is no such app")
		require.NotEmpty(t, reply.Header.Get("Retry-After"))
		for _, write := range writes {
			require.Equal(t, refused, write())
		}
		require.Less(t, time.Since(began), refusalDeadline)

		c.Restart(c.Others(home)...)
		require.Equal(t, before, sleeping.read(home), "a wake that was refused has cost the stack its images")
		for _, a := range []*tenant{running, sleeping} {
			a.writeAndRead(home)
			a.checkRefusedNeverArrived()
		}
	}
}

func (a *tenant) checkRefusedNeverArrived() {
	var logs string
	reached := func(n int) bool { return strings.Contains(logs, fmt.Sprintf("reached by write %d.", n)) }
	a.Eventually("the last write is logged", func() bool {
		logs = a.Tidewell("logs", a.name)
		return reached(len(a.writes))
	})
	for i, outcome := range a.writes {
		require.False(a.t, outcome == refused && reached(i+1), "%s got write %d, which was refused", a.name, i+1)
	}
}

func TestKillEachPart(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	home := c.Nodes[0]
	a := deployTenant(t, c, "tally", home)
	for _, part := range app.Parts {
		a.sleep()
		before := a.read(home)
		stop := a.keepWriting(c.Nodes...)
		a.killPart(home, part)
		a.write(home)
		stop()
		require.Equal(t, part != app.Web, before.Boot == a.read(home).Boot, "only %s should have started again", part)

		// A part that is dead when its stack sleeps must not come back from its last image.
		// The app is held meanwhile, since its client would boot a dead cache again within 50 ms.
		held := slices.DeleteFunc(a.processes(home), func(p process) bool { return part != app.Cache || p.name() != programs[app.Web] })
		signalAll(held, syscall.SIGSTOP)
		a.killPart(home, part)
		c.Eventually("the node notices", func() bool { return c.Status(a.name).Parts[part] == app.Stopped })
		signalAll(held, syscall.SIGCONT)
		a.sleep()
		a.read(home)
		a.writeAndRead(home)
	}
}

func TestKillAllNodes(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	running, sleeping := deployTenant(t, c, "running", c.Nodes[0]), deployTenant(t, c, "sleeping", c.Nodes[1])
	for range 3 {
		before := sleeping.writeAndRead(c.Nodes[0])
		sleeping.sleep()
		stop := running.keepWriting(c.Nodes...)
		for _, n := range c.Nodes {
			n.Signal(syscall.SIGKILL)
		}
		stop()
		c.Eventually("no part is left", func() bool { return len(harness.Processes(running.id)) == 0 })
		c.Restart(c.Nodes...)
		running.read(c.Nodes[2])
		require.Equal(t, before, sleeping.read(c.Nodes[2]))
	}
}

// A home that has just come back still believes that the stack is its own.
func TestVerbsThroughAFormerHome(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	a := deployTenant(t, c, "tally", c.Nodes[0])
	for range 2 {
		former := a.owner()
		former.Kill()
		a.write(c.Live())
		c.Restart(former)
		require.NoError(t, c.API(former).Sleep(c.Context(), a.name))
		require.Empty(t, harness.Processes(a.id), "sleep returned while the stack ran elsewhere")
		a.write(former)
	}
}

func TestDeploysRaceForOneName(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	folder := tallyFolder(t)
	results := map[string]func() error{}
	for _, n := range c.Nodes {
		deploy := c.Command("deploy", "tally", folder, "--node", n.Name, "-e", "LABEL="+n.Name)
		deploy.Env = append(deploy.Env, "TIDEWELL_API="+n.API)
		results[n.Name] = inBackground(func() error {
			if output, err := deploy.CombinedOutput(); err != nil {
				return fmt.Errorf("%w: %s", err, output)
			}
			return nil
		})
	}
	var winners []string
	for label, result := range results {
		if err := result(); err == nil {
			winners = append(winners, label)
		} else {
			require.ErrorContains(t, err, "another deploy")
		}
	}

	a := newTenant(t, c, "tally")
	first := a.read(c.Nodes[0])
	require.Contains(t, winners, first.Label)
	require.Len(t, winners, c.Status(a.name).Version, "each deploy that succeeded made one release")
	for _, n := range c.Nodes {
		require.Equal(t, first.Boot, a.writeAndRead(n).Boot)
		stacks, err := os.ReadDir(n.Dir + "/groups")
		require.NoError(t, err)
		for _, entry := range stacks {
			require.True(t, !strings.Contains(entry.Name(), "tally") || strings.HasSuffix(entry.Name(), string(a.id)), "a loser left %s", entry.Name())
		}
	}
}
