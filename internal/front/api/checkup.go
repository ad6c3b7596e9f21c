package api

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewell/internal/app"
	"tidewell/internal/cluster/member"
	"tidewell/internal/engine/platform"
	"tidewell/internal/format"
	"tidewell/internal/front/client"
	"tidewell/internal/host"
	"tidewell/internal/peer"
)

const (
	vitalsCall, checkupCall = "api.vitals", "api.checkup"

	vitalsTimeout, checkupTimeout, briefTimeout = 2 * time.Second, time.Minute, 10 * time.Second
	unsteadyFor                                 = 5 * time.Minute
	nodeCallsAtOnce                             = 128
)

// thisRun names the process.
var thisRun = rand.Text()

func kernelSays(name string) string {
	text, _ := os.ReadFile("/proc/sys/kernel/" + name) // it is shown as unknown
	return strings.TrimSpace(string(text))
}

func (a *API) serveVitals(context.Context, peer.ID, struct{}) (client.Vitals, error) {
	var majors []string
	for _, major := range a.Host.PostgresVersions() {
		majors = append(majors, strconv.Itoa(major))
	}
	v := client.Vitals{
		Version: format.Release(), Kernel: kernelSays("osrelease"), Postgres: strings.Join(majors, ","),
		FreeDiskBytes: a.Cluster.DiskFree(a.peers.Self()), FreeMemoryBytes: a.Stacks.Pace.FreeMemoryBytes(),
	}
	v.Key, v.NextKey = a.peers.Fingerprints()
	return v, nil
}

// PostgresOn asks a node for its versions of PostgreSQL.
func PostgresOn(ctx context.Context, peers *peer.Transport, node peer.ID) (has app.Majors, _ error) {
	ctx, cancel := context.WithTimeout(ctx, vitalsTimeout)
	defer cancel()
	vitals, err := peer.Call[client.Vitals](ctx, peers, node, vitalsCall, struct{}{})
	for text := range strings.SplitSeq(vitals.Postgres, ",") {
		if major, err := strconv.Atoi(text); err == nil {
			has |= app.MajorsOf(major)
		}
	}
	return has, err
}

// addVitals leaves out those of a node that is down or slow.
func (a *API) addVitals(ctx context.Context, nodes []client.Node) {
	var calls errgroup.Group
	calls.SetLimit(nodeCallsAtOnce)
	for i, n := range nodes {
		if id, _ := peer.ParseID(n.ID); n.State != "down" {
			calls.Go(func() error {
				ctx, cancel := context.WithTimeout(ctx, vitalsTimeout)
				defer cancel()
				nodes[i].Vitals, _ = peer.Call[client.Vitals](ctx, a.peers, id, vitalsCall, struct{}{})
				return nil
			})
		}
	}
	_ = calls.Wait()
}

func (a *API) serveCheckup(ctx context.Context, _ peer.ID, leaving []peer.ID) (client.NodeCheckup, error) {
	c := client.NodeCheckup{Run: thisRun, Boot: kernelSays("random/boot_id") + " " + kernelSays("osrelease"), Platform: platform.Here()}
	if len(leaving) > 0 { // else it is a brief one
		if obstacles := a.Cluster.Obstacles(ctx, leaving); len(obstacles) > 0 {
			c.Obstacles, c.Obstacle = len(obstacles), obstacles[0]
		}
		for _, id := range a.Cluster.Partners() {
			c.Partners = append(c.Partners, id.String())
		}
	}
	for _, id := range a.Stacks.Held() {
		c.Apps++
		if status, err := a.Stacks.Summary(id); err == nil && status.State == app.Failing {
			if c.Failing = append(c.Failing, id.Name()); strings.HasPrefix(status.Failure, host.CrashPrefix) {
				c.Crashed = append(c.Crashed, id.Name())
			}
		} else if status.State == app.Waking {
			c.Starting = append(c.Starting, id.Name())
		} else if time.Since(status.Parts[app.Web].Crashed[1]) < unsteadyFor {
			c.Unsteady = append(c.Unsteady, id.Name())
		}
	}
	c.AfterReboot, c.Stopping = a.Cluster.StartedAfterReboot(), a.orders.stopping.Load()
	return c, ctx.Err()
}

func (a *API) checkup(w http.ResponseWriter, r *http.Request) error {
	var texts []string
	if err := json.NewDecoder(r.Body).Decode(&texts); err != nil {
		return badRequest(err)
	}
	ids := make([]peer.ID, len(texts))
	for i, text := range texts {
		ids[i], _ = peer.ParseID(text)
		if _, known := a.Cluster.Members.Get(ids[i]); !known || ids[i].String() != text || slices.Contains(ids[:i], ids[i]) {
			return failure(http.StatusBadRequest, "%q is no node's ID, or is given twice: `tidewell nodes --json` lists them", text)
		}
	}
	leaving, timeout := ids, checkupTimeout
	if r.URL.Query().Get("brief") == "true" {
		leaving, timeout = nil, briefTimeout
	}
	all := client.Checkup{Nodes: make([]client.NodeCheckup, len(ids)), Down: []string{}}
	var calls errgroup.Group
	calls.SetLimit(nodeCallsAtOnce)
	for i, id := range ids {
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(r.Context(), timeout)
			defer cancel()
			var err error
			if all.Nodes[i], err = peer.Call[client.NodeCheckup](ctx, a.peers, id, checkupCall, leaving); err != nil {
				all.Nodes[i] = client.NodeCheckup{Silence: err.Error(), Replaced: errors.Is(err, peer.ErrOtherNode)}
			}
			return nil
		})
	}
	_ = calls.Wait()
	for _, n := range a.Cluster.Members.All() {
		if n.Health != member.Up {
			all.Down = append(all.Down, n.ID.String())
		}
	}
	all.Forks = len(a.Cluster.Repair.Forks())
	return Answer(w, all, nil)
}
