package repair

import (
	"maps"
	"slices"
	"time"

	"tidewell/internal/cluster/member"
)

// Nodes that fail together usually return together, with their disks. To replace them would
// fill the others' disks, and put quorums into single zones. See journal/design/repair-brake.md.
const (
	// outagePatience is how long they are waited for, unless the operator gives them up.
	outagePatience = 24 * time.Hour
	// A zone is out once over half of its nodes are down, and the cluster once a quarter are, but for so few.
	fewInZone, fewInCluster = 1, 3
)

// outage is the failures that are too wide to repair.
type outage struct {
	zones      []string
	everywhere bool
	ofZones    int // in the cluster
}

func findOutage(nodes []member.Node) (o outage) {
	size, down, allDown := map[string]int{}, map[string]int{}, 0
	for _, n := range nodes {
		if size[n.Zone]++; n.Health != member.Up {
			down[n.Zone]++
			allDown++
		}
	}
	rest := len(nodes)
	o.ofZones = len(size)
	for _, zone := range slices.Sorted(maps.Keys(down)) {
		if o.ofZones > 1 && down[zone] > fewInZone && 2*down[zone] > size[zone] {
			o.zones = append(o.zones, zone)
			rest, allDown = rest-size[zone], allDown-down[zone]
		}
	}
	o.everywhere = allDown > fewInCluster && 4*allDown >= rest
	return o
}

func (o outage) covers(n member.Node) bool { return o.everywhere || slices.Contains(o.zones, n.Zone) }

func (o outage) exists() bool { return o.everywhere || len(o.zones) > 0 }

// noteOutage follows a change in the list of nodes.
func (r *Repairer) noteOutage() {
	before := r.outage
	nodes := slices.DeleteFunc(r.Members.From(0, r.Members.Count()), func(n member.Node) bool { return r.Members.Lost(n.ID, outagePatience) })
	if r.outage = findOutage(nodes); r.outage.exists() && !before.exists() {
		r.Logger.Warn("many nodes are down, so repair waits for them; `tidewell drain` or `remove` those that will not return",
			"zones", r.outage.zones, "for", max(r.After, outagePatience).String())
	}
	if before.everywhere && !r.outage.everywhere || slices.ContainsFunc(before.zones, func(zone string) bool { return !slices.Contains(r.outage.zones, zone) }) {
		r.outageEased = time.Now()
	}
}

// patienceWith returns how long a node may be down before its replicas of stacks are replaced.
// Those that are last to return from an outage get the usual time from its end.
func (r *Repairer) patienceWith(n member.Node) time.Duration {
	if r.outage.covers(n) || time.Since(r.outageEased) < r.After {
		return max(r.After, outagePatience)
	}
	return r.After
}
