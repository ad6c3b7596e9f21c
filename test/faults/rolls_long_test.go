//go:build long

package faults

import (
	"bytes"
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/front/client"
	"tidewell/internal/host"
	"tidewell/internal/lab/operator"
	"tidewell/internal/store/group/marks"
	"tidewell/internal/user/dev"
	"tidewell/internal/wait"
	"tidewell/test/harness"
)

var rollShift = flag.Int("roll-shift", 0, "deals the turns and victims of TestARollMeetsAFaultAtEveryStep anew; 0, 1 and 2 cover all")

// The steps of a turn, in order. A fault comes as its step begins.
var turnSteps = []string{"look", "prepare", "last look", "command", "stopping", "off", "starting", "verdict"}

// fragileApp cannot run without its page.
const fragileApp = `const page = () => require("fs").readFileSync(%q); page(); require("http").createServer((_, r) => r.end(page())).listen(process.env.PORT)`

// rolled is a cluster of four machines under load.
type rolled struct {
	*harness.Cluster
	ids     map[*dev.Node]string
	page    string
	tenants []*tenant

	mu         sync.Mutex
	away       map[*dev.Node]bool // from the load balancer
	longestGap time.Duration      // between two acknowledged writes of one app
}

// rollFault is in effect once strike has returned.
type rollFault struct {
	name         string
	strike, mend func(t *testing.T, r *rolled, victim, via *dev.Node)
}

var rollFaults = []rollFault{
	{
		"death",
		func(_ *testing.T, r *rolled, victim, _ *dev.Node) { r.setAway(victim, true); victim.Kill() },
		func(*testing.T, *rolled, *dev.Node, *dev.Node) {},
	},
	{
		"full disk",
		func(t *testing.T, _ *rolled, victim, _ *dev.Node) { fill(t, filepath.Join(victim.Dir, "filler")) },
		func(t *testing.T, _ *rolled, victim, _ *dev.Node) { removeFillers(t, victim) },
	},
	{
		"broken app",
		func(t *testing.T, r *rolled, _, via *dev.Node) {
			require.NoError(t, os.Rename(r.page, r.page+".gone"))
			r.awaitFragile(via, true)
		},
		func(t *testing.T, r *rolled, _, _ *dev.Node) { require.NoError(t, os.Rename(r.page+".gone", r.page)) },
	},
}

// A roll must order no restart that it could have known to be harmful, and must not end with 0. No write may be lost.
func TestARollMeetsAFaultAtEveryStep(t *testing.T) {
	for _, mode := range []string{"restart", "reboot"} {
		for _, fault := range rollFaults {
			t.Run(mode+"/"+fault.name, func(t *testing.T) {
				r := startRolled(t)
				for i, step := range turnSteps {
					// The victim has had its turn or is due, or the turn is the last.
					place := [][3]int{{1, 0, 3}, {1, 2, 3}, {3, 1, 0}}[(i+*rollShift)%3]
					m := &meeting{rolled: r, rollFault: fault, reboots: mode == "reboot", step: step, turn: r.Nodes[place[0]], victim: r.Nodes[place[1]], via: r.Nodes[place[2]]}
					if (step != "prepare" || m.reboots) && !t.Run(step, m.run) {
						return
					}
				}
			})
		}
	}
}

func startRolled(t *testing.T) *rolled {
	shared := harness.TempDir(t)
	harness.WriteFiles(t, shared, map[string]string{"page": "hello"})
	c := harness.Start(t, harness.Options{Nodes: 4, Faults: true, NodeFlags: []string{"--share", shared}})
	r := &rolled{Cluster: c, ids: map[*dev.Node]string{}, page: filepath.Join(shared, "page"), away: map[*dev.Node]bool{}}
	for _, n := range c.Nodes {
		n.Argv = append(n.Argv, "--machine", n.Name)
		changeDisk(t, c, n, "-t", "tmpfs", "-o", "size=2g", "tmpfs")
	}
	listed, err := c.API(c.Live()).Nodes(c.Context(), client.NodeQuery{})
	require.NoError(t, err)
	for _, n := range listed {
		r.ids[c.Node(n.Name)] = n.ID
	}
	c.Deploy("fragile", harness.Folder(t, map[string]string{"Procfile": "web: node s.js", "s.js": fmt.Sprintf(fragileApp, r.page)}))
	for i, n := range c.Nodes[:3] {
		r.tenants = append(r.tenants, deployTenant(t, c, fmt.Sprint("tally", i), n))
	}
	var load sync.WaitGroup
	ctx, stop := context.WithCancel(context.Background())
	t.Cleanup(func() { stop(); load.Wait() })
	load.Go(func() {
		for i := 0; wait.For(ctx, 100*time.Millisecond); i++ {
			_, _ = harness.Send(ctx, r.entry(i), http.MethodGet, "fragile", "/", "")
		}
	})
	for _, a := range r.tenants {
		load.Go(func() {
			for i, last := 0, time.Now(); wait.For(ctx, 50*time.Millisecond); i++ {
				if a.tryWrite(r.entry(i), 4096) == acknowledged {
					r.noteGap(time.Since(last))
					last = time.Now()
				}
			}
		})
	}
	return r
}

func (r *rolled) entry(i int) *dev.Node {
	r.mu.Lock()
	defer r.mu.Unlock()
	listed := slices.DeleteFunc(slices.Clone(r.Nodes), func(n *dev.Node) bool { return r.away[n] })
	return listed[i%len(listed)]
}

func (r *rolled) setAway(n *dev.Node, is bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.away[n] = is
}

func (r *rolled) noteGap(gap time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.longestGap = max(r.longestGap, gap)
}

func (r *rolled) takeLongestGap() (gap time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	gap, r.longestGap = r.longestGap, 0
	return gap
}

func (r *rolled) awaitFragile(via *dev.Node, fails bool) {
	api := r.API(via)
	r.Eventually(fmt.Sprint("it is ", fails, " that the fragile app cannot start"), func() bool {
		status, err := api.Status(r.Context(), "fragile")
		return err == nil && (fails && status.State == app.Failing && !strings.HasPrefix(status.Failure, host.CrashPrefix) || !fails && status.State == app.Awake)
	})
}

// awaitHealth waits until the cluster could do without any one node, and checks each app's writes.
func (r *rolled) awaitHealth(t *testing.T) (writes int) {
	for _, n := range r.Nodes {
		require.NoError(t, n.Start())
	}
	require.NoError(t, r.Await(r.Context(), r.Nodes...))
	for _, n := range r.Nodes {
		r.setAway(n, false)
		api := r.API(n)
		r.Eventually(n.Name+" could be spared", func() bool {
			now, err := api.Checkup(r.Context(), []string{r.ids[n]})
			return err == nil && len(now.Down) == 0 && now.Nodes[0].Obstacles == 0 && len(now.Nodes[0].Failing) == 0
		})
	}
	r.awaitFragile(r.Nodes[0], false)
	for _, a := range r.tenants {
		writes += len(a.writeAndRead(r.Nodes[0]).Rows)
	}
	return writes
}

// meeting is one roll, in which a fault comes at one step of one node's turn.
type meeting struct {
	*rolled
	rollFault
	reboots           bool
	step              string
	turn, victim, via *dev.Node

	t         *testing.T
	calls     sync.Mutex // holds the roll's up
	struck    atomic.Bool
	restarted atomic.Bool // the turn's node
	lastCall  string
	prepared  bool
}

func (m *meeting) reach(step string) {
	if step == m.step && !m.struck.Load() {
		m.strike(m.t, m.rolled, m.victim, m.via)
		m.struck.Store(true)
	}
}

// watch tells the steps by the roll's calls, which come one at a time, and holds each until its fault is in effect.
func (m *meeting) watch(r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	r.Body = io.NopCloser(bytes.NewReader(body))
	call, id := "other", m.ids[m.turn]
	switch {
	case r.URL.Query().Has("brief"):
		if call = "all"; m.restarted.Load() {
			m.reach("verdict")
		}
	case strings.HasSuffix(r.URL.Path, id+"/prepare-reboot"):
		m.prepared = true
		m.reach("prepare")
	case strings.HasSuffix(r.URL.Path, "/checkup") && bytes.Contains(body, []byte(id)):
		if m.reach("look"); m.lastCall == "all" && (!m.reboots || m.prepared) {
			m.reach("last look")
		}
	}
	m.lastCall = call
}

func (m *meeting) restart(n *dev.Node) error {
	// Its last look is only at the nodes' redundancy, and a full node can itself be spared.
	isUnseen := n == m.turn && m.step == "last look" && m.name == "broken app"
	if m.struck.Load() && !isUnseen && (n != m.victim || m.name != "full disk") {
		return fmt.Errorf("the roll has restarted %s in spite of the fault", n.Name)
	}
	reach := func(step string) {
		if n == m.turn {
			m.reach(step)
		}
	}
	reach("command")
	m.setAway(n, true)
	n.Signal(syscall.SIGTERM)
	reach("stopping")
	<-n.Exited()
	reach("off")
	if time.Sleep(time.Second); m.reboots {
		if err := os.Remove(filepath.Join(marks.Dir, m.ids[n])); err != nil {
			return err
		}
	}
	m.calls.Lock() // or the roll could end the turn before the fault is in effect
	defer m.calls.Unlock()
	m.restarted.Store(m.restarted.Load() || n == m.turn)
	err := n.Start()
	reach("starting")
	m.setAway(n, false)
	return err
}

func (m *meeting) run(t *testing.T) {
	m.t = t
	m.awaitHealth(t)
	m.takeLongestGap()
	upstream := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: m.via.API})
	upstream.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		func() {
			m.calls.Lock()
			defer m.calls.Unlock()
			m.watch(r)
		}()
		upstream.ServeHTTP(w, r)
	}))
	defer front.Close()
	roll := operator.Roll{
		Binary: m.Binary, Cluster: m.Cluster.Cluster, Via: &dev.Node{API: front.Listener.Addr().String()},
		Dir: m.Dir, Purpose: rand.Text(), Flags: []string{"--timeout", "15s", fmt.Sprint("--reboot=", m.reboots)},
	}
	err := roll.Run(t.Context(), m.restart)
	require.True(t, m.struck.Load(), "the roll did not come so far: %v", err)
	assert.ErrorAs(t, err, new(*operator.Stopped))

	m.mend(t, m.rolled, m.victim, m.via)
	writes, gap := m.awaitHealth(t), m.takeLongestGap()
	said := strings.Split(strings.TrimSpace(fmt.Sprint(err)), "\n")
	t.Logf("turn of %s, victim %s: %d writes so far, none for %v at most; %s", m.turn.Name, m.victim.Name, writes, gap.Round(100*time.Millisecond), said[max(len(said)-2, 0)])
	// After the command two nodes can be out at once, whatever the roll does.
	if slices.Index(turnSteps, m.step) < slices.Index(turnSteps, "command") || m.step == "verdict" || m.name == "broken app" {
		assert.Less(t, gap, takeoverDeadline)
	}
}
