package e2e

import (
	"encoding/csv"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/front/client"
	"tidewell/internal/stack/usage"
	"tidewell/test/harness"
)

func usageOf(t *testing.T, c *harness.Cluster, name string) usage.Figures {
	var found client.Usage
	require.NoError(t, json.Unmarshal([]byte(c.Tidewell("usage", name, "--json")), &found))
	found.Total.Start, found.Total.End = time.Time{}, time.Time{}
	return found.Total
}

// cgroupsOf returns a file of the cgroup that has all the sandboxes of a process's node, or "".
func cgroupsOf(t *testing.T, pid int, file string) string {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/cgroup", pid))
	require.NoError(t, err)
	for _, tree := range regexp.MustCompile(`/.*tidewell-[^/]*`).FindAllString(string(text), -1) {
		for _, mount := range []string{"/sys/fs/cgroup", "/sys/fs/cgroup/*"} {
			for rest := tree; rest != ""; _, rest, _ = strings.Cut(rest, "/") { // a container mounts only its own branch
				if found, _ := filepath.Glob(filepath.Join(mount, rest, file)); len(found) > 0 {
					return found[0]
				}
			}
		}
	}
	return ""
}

func numberAfter(t *testing.T, file, name string) (number float64) {
	text, err := os.ReadFile(file)
	require.NoError(t, err)
	_, rest, _ := strings.Cut("\n"+string(text), "\n"+name)
	_, err = fmt.Sscan(rest, &number)
	require.NoError(t, err, "%s in %s", name, file)
	return number
}

// kernelCounts reads the cgroup that has all the sandboxes of a node.
type kernelCounts struct {
	cpuSeconds, memoryBytes func() float64
}

func kernelCountsAround(t *testing.T, id app.ID) kernelCounts {
	pid := harness.Processes(id)[0]
	memory := cgroupsOf(t, pid, "memory.stat")
	if cpu := cgroupsOf(t, pid, "cpuacct.usage"); cpu != "" {
		return kernelCounts{
			func() float64 { return numberAfter(t, cpu, "") / 1e9 },
			func() float64 { return numberAfter(t, memory, "total_rss ") + numberAfter(t, memory, "total_shmem ") },
		}
	}
	cpu := cgroupsOf(t, pid, "cpu.stat")
	return kernelCounts{
		func() float64 { return numberAfter(t, cpu, "usage_usec ") / 1e6 },
		func() float64 { return numberAfter(t, memory, "anon ") + numberAfter(t, memory, "shmem ") },
	}
}

func TestUsageAgreesWithTheKernelAndTheClient(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{NodeFlags: []string{"--sandbox-pool=-1"}}) // so that the cgroups have nothing else
	deployMeter(t, c, "shop")
	id := c.Status("shop").ID
	var kernels []kernelCounts
	for _, n := range c.Nodes {
		c.Tidewell("move", "shop", n.Name)
		c.Get(n, "shop", "/")
		kernels = append(kernels, kernelCountsAround(t, id))
	}
	kernelCPU := func() (sum float64) {
		for _, k := range kernels {
			sum += k.cpuSeconds()
		}
		return sum
	}
	c.Sleep("shop")
	before, cpuBefore := usageOf(t, c, "shop"), kernelCPU()

	var least, most time.Duration
	for round, home := range c.Nodes {
		c.Tidewell("move", "shop", home.Name)
		began := time.Now()
		c.Get(c.Nodes[0], "shop", "/")
		woken := time.Now()
		c.Get(c.Nodes[1], "shop", "/?burn=2000&status=500")
		for _, size := range []int{10, 100000} {
			_, err := harness.Send(c.Context(), c.Nodes[2], http.MethodPost, "shop", "/?bytes=70000", strings.Repeat("x", size))
			require.NoError(t, err)
		}
		socket := openEcho(t, c.Nodes[round], "shop", 1000)
		c.Eventually("an open socket's bytes", func() bool { return usageOf(t, c, "shop").BytesOut-before.BytesOut == int64(round+1)*141000 })
		require.NoError(t, socket.Close())
		least += time.Since(woken)
		c.Sleep("shop")
		most += time.Since(began)
	}
	after, cpu := usageOf(t, c, "shop"), kernelCPU()-cpuBefore
	assert.Equal(t, []int64{3, 15, 3, 3 * 101010, 3 * 141000}, []int64{
		after.Wakes - before.Wakes, after.Requests - before.Requests, after.Errors - before.Errors, after.BytesIn - before.BytesIn, after.BytesOut - before.BytesOut,
	})
	assert.InEpsilon(t, cpu, after.CPUSeconds-before.CPUSeconds, 0.02)
	awake := after.AwakeSeconds - before.AwakeSeconds
	assert.True(t, least.Seconds() <= awake && awake <= most.Seconds(), "%v s is not between %v and %v", awake, least, most)

	c.Get(c.Nodes[2], "shop", "/?hold=100")
	c.Eventually("the kernel's counts, which may lag, show it", func() bool { return usageOf(t, c, "shop").PeakMemoryBytes > 100<<20 })
	from := usageOf(t, c, "shop")
	memory := kernels[2].memoryBytes()
	c.Get(c.Nodes[2], "shop", "/?wait=1000")
	to := usageOf(t, c, "shop")
	mean := (to.MemoryMiBSeconds - from.MemoryMiBSeconds) / (to.AwakeSeconds - from.AwakeSeconds) * (1 << 20)
	assert.InEpsilon(t, (memory+kernels[2].memoryBytes())/2, mean, 0.02)
	t.Logf("CPU %.3f s of %.3f; awake %.3f s, between %v and %v; memory %.0f bytes of %.0f", after.CPUSeconds-before.CPUSeconds, cpu, awake, least, most, mean, memory)
}

func TestUsage(t *testing.T) {
	runTogether(t, map[string]scenario{"history": rewindsAndForksChangeNoBill, "site": aSiteIsCounted, "ranked": appsAreRankedAsleep})
}

func rewindsAndForksChangeNoBill(t *testing.T, c *harness.Cluster, name string) {
	deployProbe(t, c, name)
	c.Get(c.Live(), name, "/visit")
	c.Tidewell("mark", name, "early")
	c.Get(c.Live(), name, "/visit")
	c.Sleep(name)
	bill := usageOf(t, c, name)
	require.EqualValues(t, 2, bill.Requests)

	c.Tidewell("fork", name, name+"-copy")
	assert.Equal(t, bill, usageOf(t, c, name))
	copied := usageOf(t, c, name+"-copy")
	assert.Zero(t, copied.Requests)
	assert.LessOrEqual(t, copied.Wakes, int64(1), "its own boot")
	c.GetPatiently(c.Live(), name+"-copy", "/visit")
	assert.EqualValues(t, 1, usageOf(t, c, name+"-copy").Requests)

	c.Tidewell("rewind", name, "--to", "early", "--yes")
	rewound := usageOf(t, c, name) // with the boot that follows
	assert.Equal(t, []int64{bill.Requests, bill.BytesOut}, []int64{rewound.Requests, rewound.BytesOut})
	assert.GreaterOrEqual(t, rewound.CPUSeconds, bill.CPUSeconds)
	assert.GreaterOrEqual(t, rewound.AwakeSeconds, bill.AwakeSeconds)
	c.GetPatiently(c.Live(), name, "/visit")
	c.Tidewell("rewind", name, "--to", "early", "--yes")
	assert.EqualValues(t, 3, usageOf(t, c, name).Requests, "a rewind of an awake app keeps that wake")
}

func aSiteIsCounted(t *testing.T, c *harness.Cluster, name string) {
	c.Deploy(name, harness.Folder(t, map[string]string{"index.html": strings.Repeat("x", 5000)}), "--static", ".")
	epoch := c.Status(name).Epoch
	for round := range int64(3) {
		for _, n := range c.Nodes {
			c.Get(n, name, "/")
		}
		want := usage.Figures{Requests: 3 * (round + 1), BytesOut: 15000 * (round + 1)}
		c.Eventually("the site's count", func() bool { return usageOf(t, c, name) == want })
	}
	assert.Equal(t, epoch, c.Status(name).Epoch)
}

func appsAreRankedAsleep(t *testing.T, c *harness.Cluster, name string) {
	failing, busy := name+"-failing", name+"-busy"
	deployMeter(t, c, failing)
	deployMeter(t, c, busy)
	c.SQL(failing, "CREATE TABLE t AS SELECT generate_series(1, 500000)")
	c.Get(c.Live(), failing, "/?status=500")
	c.Get(c.Live(), failing, "/?crash=1")
	c.Sleep(failing)
	epoch := c.Status(failing).Epoch
	for range 20 {
		c.Get(c.Live(), busy, "/")
	}
	top := func(by string) (all []client.AppUsage) {
		require.NoError(t, json.Unmarshal([]byte(c.Tidewell("top", "--by", by, "-n", "1", "--json")), &all))
		require.Len(t, all, 1)
		return all
	}
	assert.Equal(t, busy, top("requests")[0].Name, "what its home has not reported counts too")
	assert.Equal(t, failing, top("disk")[0].Name)
	c.Eventually("the refusal", func() bool { return usageOf(t, c, failing).Refused == 1 })
	worst := top("errors")[0]
	assert.Equal(t, fmt.Sprint(failing, 1, 1), fmt.Sprint(worst.Name, worst.Errors, worst.Refused))

	rows, err := csv.NewReader(strings.NewReader(c.Tidewell("usage", failing, "--csv", "--by", "hour"))).ReadAll()
	require.NoError(t, err)
	assert.Equal(t, []string{"name", failing}, []string{rows[0][0], rows[1][0]})
	rows, err = csv.NewReader(strings.NewReader(c.Tidewell("usage", failing, "--csv", "--since", "2999-01-01", "--until", "2999-02-01"))).ReadAll()
	require.NoError(t, err)
	require.Len(t, rows, 2, "a month asleep")
	assert.NotEqual(t, "0", rows[1][len(rows[1])-1], "has its disk")
	assert.Regexp(t, failing+` .* [\d.]+MiB +\d+[sm]$`, c.Tidewell("ls", "--prefix", failing))
	assert.Contains(t, c.Refused("top", "--by", "colour"), "choose among")
	assert.Contains(t, c.Refused("usage", failing, "--since", "1h", "--until", "2h"), "until must come after")
	status := c.Status(failing)
	assert.Equal(t, app.Asleep, status.State)
	assert.Equal(t, epoch, status.Epoch)
	assert.Equal(t, "image", c.Get(c.Live(), failing, "/").Wake())
}
