package repair

import (
	"strings"
	"testing"
	"unicode"

	"github.com/stretchr/testify/require"

	"tidewell/internal/cluster/member"
)

// Each letter is a node's zone, in upper case if the node is down.
func TestWhichFailuresAreWaitedOut(t *testing.T) {
	for fleet, waitedFor := range map[string]string{
		"Aabbcc":                   "",
		"Abcc":                     "",
		"AAaaa":                    "",
		"AAaabbbbcccc":             "",
		"AAaaaaaaBbbbbbbbCccccccc": "",
		"AAbbcc":                   "AA",
		"AAAabbbbcccc":             "AAA",
		"AAAABbbbcccc":             "AAAA",
		"AAaaBbbbCccc":             "AABC",
		"AAAAaaaaaaaa":             "AAAA",
	} {
		var nodes []member.Node
		for _, letter := range fleet {
			n := member.Node{Zone: strings.ToUpper(string(letter))}
			if unicode.IsUpper(letter) {
				n.Health = member.Down
			}
			nodes = append(nodes, n)
		}
		got := ""
		for _, n := range nodes {
			if n.Health == member.Down && findOutage(nodes).covers(n) {
				got += n.Zone
			}
		}
		require.Equal(t, waitedFor, got, fleet)
	}
}
