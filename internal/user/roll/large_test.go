package roll

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/front/client"
)

var largeNodes = flag.Int("nodes", 300, "the size of the large fleet")

// largeFleet is never all well. Node i shares its apps with the two on each side, and is in zone i mod 3.
type largeFleet struct {
	t     *testing.T
	dir   string
	began time.Time
	mu    sync.Mutex
	nodes []*machine
	// command follows each restart, and prepare each preparation.
	command, prepare func(*machine) error
	churns           bool // apps fail and are mended all the time
}

type machine struct {
	client.Node
	index, restarts                            int
	ordered                                    time.Time
	isDead, isSilent, isNeeded, hasBrokenAnApp bool
}

func inLargeFleet(t *testing.T, test func(*largeFleet)) {
	synctest.Test(t, func(t *testing.T) {
		well := func(*machine) error { return nil }
		f := &largeFleet{t: t, dir: t.TempDir(), began: time.Now(), command: well, prepare: well}
		for i := range *largeNodes {
			name := strconv.Itoa(i)
			f.nodes = append(f.nodes, &machine{index: i, Node: client.Node{Name: name, ID: name, State: "up", Zone: strconv.Itoa(i % 3), Machine: name, Level: 8}})
		}
		test(f)
	})
}

func (f *largeFleet) find(id string) *machine {
	i, _ := strconv.Atoi(id)
	return f.nodes[i]
}

func (f *largeFleet) partners(m *machine) (partners []*machine) {
	for _, offset := range []int{-2, -1, 1, 2} {
		partners = append(partners, f.nodes[(m.index+offset+len(f.nodes))%len(f.nodes)])
	}
	return partners
}

func (m *machine) isAway() bool { return time.Since(m.ordered) < time.Second }

func (m *machine) die() { m.isDead, m.State = true, "down" }

func (f *largeFleet) Nodes(context.Context, client.NodeQuery) (nodes []client.Node, _ error) {
	for _, m := range f.nodes {
		nodes = append(nodes, m.Node)
	}
	return nodes, nil
}

func (f *largeFleet) BriefCheckup(_ context.Context, ids []string) (c client.Checkup, _ error) {
	for _, id := range ids {
		m := f.find(id)
		run := strconv.Itoa(m.restarts)
		now := client.NodeCheckup{Run: run, AfterReboot: true, Apps: 400}
		if f.churns && m.index%5 == 4 { // each fails for 100 s
			now.Failing = []string{fmt.Sprint(id, "-", (int(time.Since(f.began).Seconds())+m.index)/100)}
		}
		if m.hasBrokenAnApp {
			now.Failing = append(now.Failing, "broken-"+id)
		}
		if m.isDead || m.isSilent || m.isAway() {
			now = client.NodeCheckup{Silence: "timeout"}
		}
		c.Nodes = append(c.Nodes, now)
	}
	for _, m := range f.nodes {
		if m.isDead {
			c.Down = append(c.Down, m.ID)
		}
	}
	return c, nil
}

func (f *largeFleet) Checkup(ctx context.Context, ids []string) (client.Checkup, error) {
	c, err := f.BriefCheckup(ctx, ids)
	for i, id := range ids {
		for _, partner := range f.partners(f.find(id)) {
			c.Nodes[i].Partners = append(c.Nodes[i].Partners, partner.ID)
		}
		if f.find(id).isNeeded {
			c.Nodes[i].Obstacles = 1
		}
	}
	return c, err
}

func (f *largeFleet) PrepareReboot(_ context.Context, id string, _ io.Writer) error {
	return f.prepare(f.find(id))
}

func (*largeFleet) UndoPrepareReboot(context.Context, string) error { return nil }

func (f *largeFleet) roll(plan Plan) error {
	plan.Timeout = time.Minute
	progress, err := OpenProgress(f.dir, plan, nil, false)
	require.NoError(f.t, err)
	defer progress.Close()
	return (&Roll{Plan: plan, Cluster: f, Progress: progress, Out: io.Discard, Restart: func(_ context.Context, n client.Node) error {
		f.mu.Lock()
		defer f.mu.Unlock()
		m := f.find(n.ID)
		if m.isNeeded || slices.ContainsFunc(f.partners(m), func(p *machine) bool { return p.isSilent || p.isAway() }) {
			f.t.Errorf("%s could not be spared", n.Name)
		}
		err := f.command(m)
		if err == nil {
			m.restarts, m.ordered = m.restarts+1, time.Now()
		}
		return err
	}}).Run(f.t.Context())
}

func (f *largeFleet) restarted(times int) (indexes []int) {
	for _, m := range f.nodes {
		if m.restarts == times {
			indexes = append(indexes, m.index)
		}
	}
	return indexes
}

func TestARollOfALargeFleetDoesAllThatItCanAndNamesTheRest(t *testing.T) {
	for name, plan := range map[string]Plan{"nodes": {}, "zones": {Zones: true, Reboot: true}} {
		t.Run(name, func(t *testing.T) {
			inLargeFleet(t, func(f *largeFleet) {
				f.churns, f.nodes[0].isNeeded, f.nodes[50].isSilent = true, true, true
				f.command = func(m *machine) error {
					if m.index == 200 {
						f.nodes[3].die()
					}
					return nil
				}
				require.ErrorContains(t, f.roll(plan), "not touched")
				require.Equal(t, []int{0, 48, 49, 50, 51, 52}, f.restarted(0))

				f.nodes[0].isNeeded, f.nodes[50].isSilent, f.churns = false, false, false
				require.NoError(t, f.roll(plan))
				require.Len(t, f.restarted(1), len(f.nodes))
			})
		})
	}
}

func TestARollOfALargeFleetEndsWithAnErrorAfterAnyHarm(t *testing.T) {
	inLargeFleet(t, func(f *largeFleet) {
		f.command = func(m *machine) error { m.hasBrokenAnApp = m.index == 100; return nil }
		require.ErrorContains(t, f.roll(Plan{Zones: true}), "no turn is left, but apps have begun to fail: broken-100")
		require.NoError(t, f.roll(Plan{Zones: true}))
		require.Len(t, f.restarted(1), len(f.nodes))
	})
}

func TestABadCommandStopsTheRollOfALargeFleetAtOnce(t *testing.T) {
	inLargeFleet(t, func(f *largeFleet) {
		f.churns, f.command = true, func(m *machine) error { m.hasBrokenAnApp = true; return nil }
		require.ErrorContains(t, f.roll(Plan{}), "apps have begun to fail")
		require.Equal(t, []int{0}, f.restarted(1))
	})
}

func TestAZoneIsNotRebootedAgainForOneOfItsNodes(t *testing.T) {
	for failure, spoil := range map[string]func(*largeFleet, *machine) error{
		"the command failed": func(*largeFleet, *machine) error { return errors.New("no route") },
		"does not answer":    func(_ *largeFleet, m *machine) error { m.die(); return nil },
	} {
		inLargeFleet(t, func(f *largeFleet) {
			last := f.nodes[len(f.nodes)-3]
			f.command = func(m *machine) error {
				if m == last {
					return spoil(f, m)
				}
				return nil
			}
			require.ErrorContains(t, f.roll(Plan{Zones: true}), failure)
			last.isDead, last.State, last.restarts = false, "up", 0
			last = nil
			require.NoError(t, f.roll(Plan{Zones: true}))
			require.Len(t, f.restarted(1), len(f.nodes))
		})
	}
}

func TestANodeThatCannotBePreparedHoldsUpNoOtherOfALargeFleet(t *testing.T) {
	inLargeFleet(t, func(f *largeFleet) {
		f.prepare = func(m *machine) error {
			if m.index == 0 {
				return errors.New("shop cannot be saved")
			}
			return nil
		}
		require.ErrorContains(t, f.roll(Plan{Zones: true, Reboot: true}), "prepare-reboot failed")
		require.Equal(t, []int{0}, f.restarted(0))
	})
}
