package gossip

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"tidewell/internal/peer"
)

const (
	newsChannel = "gossip.news"
	compareCall = "gossip.compare"
	// The first news goes out at once; what follows within this time goes as one batch.
	batchGap = 100 * time.Millisecond
)

// Gossip is a Table that is shared with other nodes.
type Gossip struct {
	Table
	peers    *peer.Transport
	partners func() []peer.ID

	newsMu   sync.Mutex
	news     map[string]Entry // at most one for each key
	flushing bool
}

type difference struct {
	Entries []Entry  `cbor:"1,keyasint"`
	Wanted  []uint64 `cbor:"2,keyasint"`
}

// New serves an empty table on peers. News is passed on to partners, whose
// choices together must connect all nodes.
func New(peers *peer.Transport, partners func() []peer.ID) *Gossip {
	g := &Gossip{peers: peers, partners: partners, news: map[string]Entry{}}
	peers.OnMessage(newsChannel, func(_ peer.ID, payload []byte) {
		var entries []Entry
		if cbor.Unmarshal(payload, &entries) == nil {
			g.Publish(entries...)
		}
	})
	peer.Handle(peers, compareCall, func(_ context.Context, _ peer.ID, theirs []uint64) (d difference, _ error) {
		d.Entries, d.Wanted = g.compare(theirs)
		return d, nil
	})
	return g
}

// Publish merges entries, and floods those that were news.
func (g *Gossip) Publish(entries ...Entry) {
	news := g.Merge(entries)
	if len(news) == 0 {
		return
	}
	g.newsMu.Lock()
	defer g.newsMu.Unlock()
	for _, e := range news {
		if e.Version >= g.news[e.Key].Version {
			g.news[e.Key] = e
		}
	}
	if !g.flushing {
		g.flushing = true
		go g.flood()
	}
}

func (g *Gossip) flood() {
	for batch := g.takeNews(); len(batch) > 0; batch = g.takeNews() {
		g.send(batch, g.partners()...)
		time.Sleep(batchGap)
	}
}

func (g *Gossip) takeNews() (batch []Entry) {
	g.newsMu.Lock()
	defer g.newsMu.Unlock()
	for _, e := range g.news {
		batch = append(batch, e)
	}
	g.news, g.flushing = map[string]Entry{}, len(batch) > 0
	return batch
}

func (g *Gossip) send(entries []Entry, to ...peer.ID) {
	payload, _ := cbor.Marshal(entries) // strings, numbers and bytes always encode
	for _, id := range to {
		g.peers.Send(id, newsChannel, payload)
	}
}

// Reconcile makes this table and another node's agree, which repairs lost news.
// What it learns is not flooded: the other node's side has it already.
func (g *Gossip) Reconcile(ctx context.Context, with peer.ID) error {
	d, err := peer.Call[difference](ctx, g.peers, with, compareCall, g.hashes())
	if err != nil {
		return fmt.Errorf("compare tables: %w", err)
	}
	g.Merge(d.Entries)
	if wanted := g.withHashes(d.Wanted); len(wanted) > 0 {
		g.send(wanted, with)
	}
	return nil
}
