package roll

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/engine/platform"
	"tidewell/internal/front/client"
)

// fleet stands in for a cluster. A node stops 2 s after its command, is away for 10 s, and has redundancy 20 s later.
type fleet struct {
	t   *testing.T
	dir string
	// command is called as a node is told to restart.
	command func(*member) error
	// preparing is called as a node saves its apps.
	preparing func()
	// looking is called before each look at all nodes.
	looking func()

	mu      sync.Mutex
	members []*member
	events  []string
}

type member struct {
	client.Node
	now, next client.NodeCheckup
	ordered   time.Time
}

func inFleet(t *testing.T, test func(*fleet)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fleet{t: t, dir: t.TempDir(), command: func(*member) error { return nil }}
		for i := range 6 {
			name := fmt.Sprint("n", i)
			f.members = append(f.members, &member{Node: client.Node{Name: name, ID: name, State: "up", Zone: fmt.Sprint(i % 3), Machine: name, Level: 7}})
		}
		test(f)
	})
}

func (f *fleet) find(id string) *member { return f.members[id[1]-'0'] }

func (m *member) isSettling() bool { return time.Since(m.ordered) < 32*time.Second }

func (f *fleet) Nodes(context.Context, client.NodeQuery) (nodes []client.Node, _ error) {
	for _, m := range f.members {
		nodes = append(nodes, m.Node)
	}
	return nodes, nil
}

func (f *fleet) Checkup(_ context.Context, ids []string) (c client.Checkup, _ error) {
	for _, id := range ids {
		m := f.find(id)
		switch since := time.Since(m.ordered); {
		case since < 2*time.Second:
			c.Nodes = append(c.Nodes, m.now)
		case since < 12*time.Second && id == "n0":
			return c, errors.New("connection refused")
		case since < 12*time.Second:
			c.Nodes = append(c.Nodes, client.NodeCheckup{Silence: "refused"})
		default:
			if m.now = m.next; m.isSettling() {
				m.now.Obstacles = 1
			}
			c.Nodes = append(c.Nodes, m.now)
		}
	}
	for _, m := range f.members {
		if m.State == "down" {
			c.Down = append(c.Down, m.ID)
		}
	}
	return c, nil
}

func (f *fleet) BriefCheckup(ctx context.Context, ids []string) (client.Checkup, error) {
	if f.looking != nil {
		f.looking()
	}
	return f.Checkup(ctx, ids)
}

func (f *fleet) PrepareReboot(_ context.Context, id string, _ io.Writer) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.events = append(f.events, "+"+id); f.preparing != nil {
		f.preparing()
	}
	return nil
}

func (f *fleet) UndoPrepareReboot(_ context.Context, id string) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.events = append(f.events, "-"+id)
	return nil
}

func (f *fleet) reboot(ordered *member) error {
	for _, m := range f.members {
		if m.Machine == ordered.Machine {
			m.next.Boot += "+"
		}
	}
	return nil
}

// roll returns the preparations and restarts that it has made, those of one turn in order of name.
func (f *fleet) roll(plan Plan) (events string, _ error) {
	plan.Timeout, f.events = cmp.Or(plan.Timeout, time.Hour), nil
	progress, err := OpenProgress(f.dir, plan, []string{"restart"}, false)
	require.NoError(f.t, err)
	defer progress.Close()
	r := &Roll{Plan: plan, Cluster: f, Progress: progress, Out: io.Discard, Restart: func(_ context.Context, n client.Node) error {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.events = append(f.events, n.Name)
		for _, m := range f.members {
			if m.Machine == n.Machine {
				m.ordered, m.next.Run = time.Now(), m.next.Run+"+"
			} else if m.isSettling() && (!plan.Zones || m.Zone != n.Zone) {
				f.t.Errorf("%s was restarted beside %s", n.Name, m.Name)
			}
		}
		return f.command(f.find(n.ID))
	}}
	err = r.Run(f.t.Context())
	return strings.Join(f.events, " "), err
}

func (f *fleet) requireRoll(plan Plan, want, failure string) {
	f.t.Helper()
	events, err := f.roll(plan)
	if require.Equal(f.t, want, events); failure == "" {
		require.NoError(f.t, err)
	} else {
		require.ErrorContains(f.t, err, failure)
	}
}

const all = "n0 n1 n2 n3 n4 n5"

func TestARollThatHasEndedBeginsAnew(t *testing.T) {
	inFleet(t, func(f *fleet) {
		f.requireRoll(Plan{}, all, "")
		f.requireRoll(Plan{}, all, "")
	})
}

func TestARollStopsAtHarmAndGoesOnFromThere(t *testing.T) {
	for failure, harm := range map[string]func(*fleet, *member) error{
		"the command failed for n2: no route": func(*fleet, *member) error { return errors.New("no route") },
		"apps have begun to fail: shop":       func(_ *fleet, m *member) error { m.next.Failing = []string{"shop"}; return nil },
		"has not restarted n2":                func(_ *fleet, m *member) error { m.next.Run = m.now.Run; return nil },
		"every app will boot":                 func(_ *fleet, m *member) error { m.next.Platform = platform.Platform{Build: 2}; return nil },
		"gone down after their turn: n1":      func(f *fleet, _ *member) error { f.members[1].State = "down"; return nil },
		"come back as a new node":             func(_ *fleet, m *member) error { m.next.Replaced = true; return nil },
		"on n2 lack redundancy":               func(_ *fleet, m *member) error { m.next.Obstacles = 3; return nil },
	} {
		t.Run(failure, func(t *testing.T) {
			inFleet(t, func(f *fleet) {
				f.command = func(m *member) error {
					if m.Name == "n2" {
						return harm(f, m)
					}
					return nil
				}
				f.requireRoll(Plan{}, "n0 n1 n2", failure)
				time.Sleep(time.Minute)
				f.members[2].next.Replaced, f.members[2].next.Obstacles = false, 0
				f.command = func(m *member) error { m.next.Platform = f.members[2].next.Platform; return nil }
				f.requireRoll(Plan{}, "n2 n3 n4 n5", "")
			})
		})
	}
}

func TestANodeThatIsNeededIsNotTouched(t *testing.T) {
	inFleet(t, func(f *fleet) {
		f.members[1].next.Obstacles = 1
		f.requireRoll(Plan{}, "n0 n2 n3 n4 n5", "n1: it was not touched")
	})
}

func TestANodeThatIsDownIsLeftForLater(t *testing.T) {
	inFleet(t, func(f *fleet) {
		f.members[1].State = "down"
		f.requireRoll(Plan{}, "n0 n2 n3 n4 n5", "as they are down: n1")
		f.members[1].State = "up"
		f.requireRoll(Plan{}, "n1", "")
	})
}

func TestRebootsArePreparedAndTakeAMachinesNodesTogether(t *testing.T) {
	inFleet(t, func(f *fleet) {
		f.command = f.reboot
		f.requireRoll(Plan{}, "n0 +n1 n1 +n2 n2 +n3 n3 +n4 n4 +n5 n5", "")
		f.members[3].Machine = "n0"
		events, err := f.roll(Plan{Reboot: true})
		require.NoError(t, err)
		require.Regexp(t, `^(\+n0 \+n3|\+n3 \+n0) n0 \+n1 n1 \+n2 n2 \+n4 n4 \+n5 n5$`, events)
	})
}

func TestAppsThatFailOnANodeOfAnEarlierTurnStopTheRoll(t *testing.T) {
	for turn, want := range map[string]string{"n2": "n0 n1 n2", "n5": all} {
		inFleet(t, func(f *fleet) {
			f.members[3].next.Failing = []string{"old"}
			f.command = func(m *member) error {
				if m.Name == turn {
					f.members[0].next.Failing = []string{"shop"}
				}
				return nil
			}
			f.requireRoll(Plan{}, want, "apps have begun to fail: shop\n")
		})
	}
}

func TestAnAppThatKeptCrashingBeforeTheRollStopsItOnlyIfItNoLongerStarts(t *testing.T) {
	inFleet(t, func(f *fleet) {
		f.members[3].next.Unsteady = []string{"flaky"}
		f.command = func(m *member) error {
			if m.next.Failing, m.next.Unsteady = []string{"flaky"}, nil; m.Name != "n4" {
				m.next.Crashed = m.next.Failing
			}
			return nil
		}
		f.requireRoll(Plan{}, "n0 n1 n2 n3 n4", "apps have begun to fail: flaky")
	})
}

func TestARollAwaitsTheOutcomeOfABoot(t *testing.T) {
	for turn, want := range map[int]string{2: "n0 n1 n2", 5: all} {
		for failure, outcome := range map[string]client.NodeCheckup{
			"apps have begun to fail: shop": {Failing: []string{"shop"}}, "still starting: shop": {Starting: []string{"shop"}}, "": {Starting: []string{"later"}},
		} {
			inFleet(t, func(f *fleet) {
				f.looking = func() { // a node is back after 32 s
					home, ordered := &f.members[0].next, f.members[turn].ordered
					if since := time.Since(ordered); !ordered.IsZero() && since < 40*time.Second {
						home.Starting = []string{"shop"}
					} else if !ordered.IsZero() && (failure != "" || since < 50*time.Second) {
						home.Starting, home.Failing = outcome.Starting, outcome.Failing
					} else {
						home.Starting = nil
					}
				}
				if failure == "" {
					f.requireRoll(Plan{Timeout: time.Minute}, all, "")
				} else {
					f.requireRoll(Plan{Timeout: time.Minute}, want, failure)
				}
			})
		}
	}
}

func TestARestartIsNotTakenForTheReboot(t *testing.T) {
	inFleet(t, func(f *fleet) {
		f.requireRoll(Plan{Reboot: true}, "+n0 n0 -n0", "has not rebooted n0")
		f.command = func(m *member) error { m.next.AfterReboot = true; return nil }
		f.requireRoll(Plan{Reboot: true}, "+n0 n0 +n1 n1 +n2 n2 +n3 n3 +n4 n4 +n5 n5", "")
	})
}

func TestANodeThatIsStoppingIsNeitherBackNorAStandIn(t *testing.T) {
	inFleet(t, func(f *fleet) {
		f.command = func(m *member) error { m.next.Stopping = true; return nil }
		f.requireRoll(Plan{}, "n0", "n0 is stopping")
		f.members[0].next.Stopping, f.members[4].next.Stopping = false, true
		f.requireRoll(Plan{}, "", "not touched, as after 1h0m0s, n4 is stopping")
	})
}

func TestARollLooksAgainAfterItHasPreparedAReboot(t *testing.T) {
	inFleet(t, func(f *fleet) {
		f.preparing = func() { f.members[0].next.Obstacles = 1 }
		f.command = f.reboot
		f.requireRoll(Plan{Reboot: true}, "+n0 -n0 +n1 n1 +n2 n2 +n3 n3 +n4 n4 +n5 n5", "n0: it was not touched")
	})
}

func TestARollWhoseCommandFailsLeavesNoNodeWaitingForAReboot(t *testing.T) {
	inFleet(t, func(f *fleet) {
		f.command = func(*member) error { return errors.New("no route") }
		f.requireRoll(Plan{Reboot: true}, "+n0 n0 -n0", "no route")
	})
}

func TestZonesGoTogether(t *testing.T) {
	inFleet(t, func(f *fleet) {
		began := time.Now()
		events, err := f.roll(Plan{Zones: true})
		require.NoError(t, err)
		require.ElementsMatch(t, strings.Fields(all), strings.Fields(events))
		require.Less(t, time.Since(began), 3*35*time.Second)
		f.members = slices.DeleteFunc(f.members, func(m *member) bool { return m.Zone == "2" })
		f.requireRoll(Plan{Zones: true}, "", "under three zones")
	})
}

func TestProgressIsOneRunsAndIsForgottenAfterADay(t *testing.T) {
	dir, command := t.TempDir(), []string{"restart"}
	remembers := func(command []string, afresh bool, age time.Duration) bool {
		p, err := OpenProgress(dir, Plan{}, command, afresh)
		require.NoError(t, err)
		defer p.Close()
		_, err = OpenProgress(dir, Plan{}, command, false)
		require.ErrorContains(t, err, "running already")
		has := p.has("n0")
		require.NoError(t, errors.Join(p.add("n0"), os.Chtimes(p.file.Name(), time.Time{}, time.Now().Add(-age))))
		return has
	}
	require.False(t, remembers(command, false, time.Hour))
	require.False(t, remembers([]string{"reboot"}, false, 0))
	require.True(t, remembers(command, false, 0))
	require.False(t, remembers(command, true, 25*time.Hour))
	require.False(t, remembers(command, false, 0))
}
