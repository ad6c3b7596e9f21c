package requests

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/host/applog"
	"tidewell/internal/peer"
	"tidewell/internal/peer/peertest"
)

const shop app.ID = "shop.1"

type testNode struct {
	*Recorder
	holds   atomic.Bool
	refused atomic.Int64
}

func startNode(t testing.TB, network *peertest.Network, id peer.ID, holds bool) *testNode {
	n := new(testNode)
	n.holds.Store(holds)
	n.Recorder = NewRecorder(Options{
		Logs: applog.NewStore(t.TempDir()), Peers: network.Start(t, peer.Options{Self: id}),
		Holds: func(app.ID) bool { return n.holds.Load() }, Refused: func(_ app.ID, count int64) { n.refused.Add(count) },
	})
	t.Cleanup(n.Flush)
	return n
}

func (n *testNode) logged(t testing.TB) (all []Request) {
	n.Flush()
	require.NoError(t, n.opts.Logs.Read(t.Context(), shop, applog.Query{}, func(lines []applog.Line) error {
		for _, line := range lines {
			r, _ := Parse(line.Text)
			all = append(all, r)
		}
		return nil
	}))
	return all
}

var ordinary = Request{
	Time: noon, Method: "GET", Host: "shop.example", Path: "/products/42/reviews", Status: 200, Took: time.Millisecond, BytesOut: 5120, Outcome: "forwarded",
	UserAgent: "Mozilla/5.0 (X11; Linux x86_64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/140.0.0.0 Safari/537.36",
}

func TestAFloodIsCountedAndLeavesRoomForFailures(t *testing.T) {
	n := startNode(t, new(peertest.Network), 1, true)
	n.local.handing.Lock() // as if the disk hung
	const flood = 20000
	for range flood {
		n.Answered(shop, ordinary)
	}
	n.Answered(shop, Request{Time: noon, Status: 500})
	assert.LessOrEqual(t, n.local.bytes, appBytes)
	n.local.handing.Unlock()
	all := n.logged(t)
	assert.Equal(t, 500, all[len(all)-2].Status)
	assert.EqualValues(t, flood-(len(all)-2), all[len(all)-1].Omitted)
}

func TestAnEntryKeepsItsRefusalsUntilAReplicaTakesThem(t *testing.T) {
	network := new(peertest.Network)
	entry, replica := startNode(t, network, 1, false), startNode(t, network, 2, false)
	for _, status := range []int{503, StatusAbandoned, 502} {
		entry.Unanswered(shop, []peer.ID{3, 2}, Request{Time: noon, Status: status})
	}
	entry.outward.flush()
	assert.Empty(t, replica.logged(t))
	replica.holds.Store(true)
	entry.outward.flush()
	entry.outward.flush()
	assert.Len(t, replica.logged(t), 3)
	assert.EqualValues(t, 2, replica.refused.Load())
	assert.Empty(t, entry.logged(t))
}

func TestLinesOfAStackThatHasLeftLeaveNoFile(t *testing.T) {
	n := startNode(t, new(peertest.Network), 1, false)
	n.Answered(shop, ordinary)
	assert.Empty(t, n.logged(t))
}

func BenchmarkAnswered(b *testing.B) {
	n := startNode(b, new(peertest.Network), 1, true)
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		if n.Answered(shop, ordinary); i%1000 == 0 {
			n.Flush()
		}
	}
}

func BenchmarkFilter(b *testing.B) {
	text, filter := strings.Clone(textOf(ordinary)), Filter{Statuses: []string{"5xx"}}
	for b.Loop() {
		filter.Takes(text)
	}
}
