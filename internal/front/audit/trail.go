package audit

import (
	"regexp"
	"slices"
	"strings"

	"tidewell/internal/app"
	"tidewell/internal/cluster/member"
	"tidewell/internal/cluster/placement"
	"tidewell/internal/format"
	"tidewell/internal/peer"
)

const (
	// stretch is how many nodes after its point on the ring may have a trail's lines.
	stretch = 16

	accountPrefix, tokenPrefix, nodePrefix = "account-", "token-", "node-"
)

// Trail names the lines that are kept together.
type Trail string

var trailPattern = regexp.MustCompile(`^[a-z0-9-]{1,100}$`)

// OfAccount is the trail of the calls about an account and its apps, whoever makes them.
func OfAccount(id app.AccountID) Trail { return Trail(accountPrefix + id) }

// OfToken is the trail of a limited token that has no account.
func OfToken(name string) Trail { return Trail(tokenPrefix + name) }

// OfNode is the trail of the operator's other calls through one node. It lies on that node and the next, so a bulk deploy has no hot spot.
func OfNode(id peer.ID) Trail { return Trail(nodePrefix + id.String()) }

// IsValid reports whether the trail can name a folder.
func (t Trail) IsValid() bool { return trailPattern.MatchString(string(t)) }

func (t Trail) point() peer.ID {
	if text, ok := strings.CutPrefix(string(t), nodePrefix); ok {
		id, _ := peer.ParseID(text)
		return id
	}
	return member.Point("audit/"+string(t), 0)
}

func isUpgraded(n member.Node) bool { return n.Level >= format.Seven }

// nodesFor returns the nodes that should keep a trail, and the others that could.
func (l *Log) nodesFor(t Trail) (holders, others []member.Node) {
	others = slices.DeleteFunc(l.members.From(t.point(), stretch), func(n member.Node) bool { return !isUpgraded(n) })
	fit := slices.DeleteFunc(slices.Clone(others), func(n member.Node) bool { return n.Health != member.Up || n.Draining })
	holders = placement.Spread(nil, fit, placement.Copies)
	return holders, slices.DeleteFunc(others, func(n member.Node) bool { return slices.Contains(placement.IDs(holders), n.ID) })
}
