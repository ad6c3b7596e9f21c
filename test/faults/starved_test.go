//go:build long

package faults

import (
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/front/client"
	"tidewell/internal/known"
	"tidewell/internal/wait"
	"tidewell/test/harness"
)

const busyLoops, starvedFor = 60, 20 * time.Second

// onOneCore returns the words that run a command on one core, drawn at random.
func onOneCore(t *testing.T) []string {
	var allowed unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &allowed))
	for {
		if core := rand.IntN(1024); allowed.IsSet(core) {
			return []string{"taskset", "--cpu-list", strconv.Itoa(core)}
		}
	}
}

// starve runs busy loops until ctx ends.
func starve(ctx context.Context, t *testing.T, pinned []string) {
	for range busyLoops {
		loop := exec.CommandContext(ctx, pinned[0], append(pinned[1:3:3], "sh", "-c", "while :; do :; done")...)
		loop.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		require.NoError(t, loop.Start())
		t.Cleanup(func() { _ = loop.Wait() })
	}
}

// That each request is answered or refused is expected to fail, in some runs: see journal/bugs/open/late-refusals.md.
// An app that never listens draws the refusals. The loops raise the whole machine's processor pressure, so this runs alone.
func TestStarvedNodesRefuseInTimeAndKeepTheirStacks(t *testing.T) {
	for name, starved := range map[string]int{"the home": 1, "every node": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, pinned := startCluster(t), onOneCore(t)
			home := c.Nodes[0]
			for _, n := range c.Nodes[:starved] {
				n.Argv = append(pinned[:3:3], n.Argv...)
			}
			c.Restart(c.Nodes[:starved]...)
			tenants, before := map[string]*tenant{}, map[string]view{}
			for _, name := range []string{"awake", "asleep"} {
				tenants[name] = deployTenant(t, c, name, home)
				before[name] = tenants[name].read(home)
			}
			tenants["asleep"].sleep()
			epoch := c.Status("awake").Epoch
			digest, err := c.API(home).UploadFolder(c.Context(), harness.Folder(t, map[string]string{"empty": ""}), nil, nil)
			require.NoError(t, err)
			deaf := client.Change{NoStart: true, Home: home.Name, Code: &client.Code{Bundle: digest, Web: []string{"sleep", "1000"}}}
			_, err = c.API(home).Deploy(c.Context(), "deaf", deaf, io.Discard)
			require.NoError(t, err)

			ctx, cancel := context.WithTimeout(t.Context(), starvedFor)
			defer cancel()
			starve(ctx, t, pinned)
			var clients sync.WaitGroup
			var unsure atomic.Int32
			for i := 0; wait.For(ctx, 20*time.Millisecond); i++ {
				via, a := c.Nodes[i%len(c.Nodes)], tenants[[]string{"awake", "asleep", "", "", ""}[i%5]]
				clients.Go(func() {
					began, got := time.Now(), unknown
					if a != nil {
						got = a.tryWrite(via, 16)
					} else if reply, _ := harness.Send(c.Context(), via, http.MethodGet, "deaf", "/", ""); reply.Status == http.StatusServiceUnavailable {
						got = refused
					}
					if got == refused {
						assert.Less(t, time.Since(began), refusalDeadline, "a refusal through %s", via.Name)
					}
					if got == unknown {
						unsure.Add(1)
					}
				})
			}
			clients.Wait()
			known.Race(t, "late-refusals", func(t known.T) { assert.Zero(t, unsure.Load(), "requests were neither answered nor refused") })
			for name, a := range tenants {
				after := a.read(home)
				assert.Equal(t, before[name].Boot, after.Boot, "%s has booted", name)
				assert.Positive(t, after.Cache, "%s has lost its cache", name)
			}
			assert.Equal(t, epoch, c.Status("awake").Epoch, "it was taken over")
		})
	}
}
