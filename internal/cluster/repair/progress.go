package repair

import (
	"fmt"
	"slices"
	"strings"

	"tidewell/internal/cluster/directory"
	"tidewell/internal/peer"
	"tidewell/internal/store/group"
)

// Progress is how far a drain has come.
type Progress struct {
	ReplicasLeft int
	// Obstacles says in words what holds replicas back, if anything does.
	Obstacles string
}

// NameOf returns what operators call a group.
func NameOf(id group.ID) string {
	if stack, ok := directory.StackOf(id); ok {
		return stack.Name()
	}
	shard, _ := directory.ShardOf(id)
	return fmt.Sprint("directory/", shard)
}

func summarize(obstacles []string) string {
	const shown = 3
	if slices.Sort(obstacles); len(obstacles) > shown {
		obstacles = append(obstacles[:shown:shown], fmt.Sprintf("and %d more", len(obstacles)-shown))
	}
	return strings.Join(obstacles, "; ")
}

func (r *Repairer) namesOfSilent(nodes []peer.ID) string {
	var names []string
	for _, id := range nodes {
		if !r.isUp(id) {
			names = append(names, r.Members.Name(id))
		}
	}
	return strings.Join(names, ", ")
}

// obstacle says why a draining node still has its replica, unless that is only a matter of time.
func (s *survey) obstacle(id group.ID) string {
	members, err := s.Groups.Members(id)
	if err != nil {
		return ""
	}
	v := s.classify(id, members.Voters)
	switch n := s.notes[id]; {
	case !v.hasQuorum():
		return "has no quorum without " + s.namesOfSilent(members.Voters)
	case n.awaited != 0:
		return "waits for " + s.nameOf(n.awaited) + " to return or be given up, since any other node would share a zone or a machine with another of its replicas"
	case n.failures > 1:
		return "could not be moved yet: " + n.lastFailure.Error()
	case n.busy || !n.amissSince.IsZero() || !s.quiet || !slices.Contains(members.Voters, s.self):
		return ""
	case !v.healthy():
		return "waits for " + s.namesOfSilent(members.Voters) + " to return or be replaced"
	case v.count() > v.want:
		return "waits for another of its replicas to move"
	}
	return "waits for a node that is up, has room and does not drain"
}

func (s *survey) noteObstacles(held []group.ID) {
	var obstacles []string
	for _, id := range held {
		if why := s.obstacle(id); why != "" {
			obstacles = append(obstacles, NameOf(id)+" "+why)
		}
	}
	s.drain.Lock()
	defer s.drain.Unlock()
	s.drain.obstacles = summarize(obstacles)
}
