package requests

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewell/internal/app"
	"tidewell/internal/host/applog"
	"tidewell/internal/peer"
)

const (
	unansweredCall = "requests.unanswered"
	// A replica has pingTime to show that it is there, and then sendTime to take a batch.
	pingTime, sendTime = 500 * time.Millisecond, 5 * time.Second
	// maxTries gives a batch up after about ten minutes.
	maxTries = int(10 * time.Minute / gatherTime)
)

// Options connects a Recorder to its node.
type Options struct {
	Logs  *applog.Store
	Peers *peer.Transport
	// Holds reports whether this node has a replica of a stack.
	Holds func(app.ID) bool
	// Refused, if set, is told on a replica of requests that an entry has answered with an error. It hears of none twice.
	Refused func(id app.ID, count int64)
}

// Recorder writes the request logs of one node. Nothing waits for it.
type Recorder struct {
	opts           Options
	local, outward batches
}

type unanswered struct {
	ID      app.ID `cbor:"1,keyasint"`
	Lines   []byte `cbor:"2,keyasint"`
	Omitted int64  `cbor:"3,keyasint,omitempty"`
	Refused int64  `cbor:"4,keyasint,omitempty"`
}

// NewRecorder returns a recorder that already takes other nodes' lines.
func NewRecorder(opts Options) *Recorder {
	r := &Recorder{opts: opts}
	r.local.handOn, r.outward.handOn = r.write, r.sendAll
	peer.Handle(opts.Peers, unansweredCall, r.receive)
	return r
}

// Answered logs a request that a stack or a site of this node has answered.
func (r *Recorder) Answered(id app.ID, request Request) { r.local.addRequest(id, &request, batch{}) }

// Unanswered logs a request that entered here, and got no response from its app.
func (r *Recorder) Unanswered(id app.ID, replicas []peer.ID, request Request) {
	more := batch{replicas: replicas}
	if request.Status != StatusAbandoned && request.Status != http.StatusForbidden { // that is by the owner's rule
		more.refused = 1
	}
	r.outward.addRequest(id, &request, more)
}

// Flush writes the lines that wait for this node's disk.
func (r *Recorder) Flush() { r.local.flush() }

// Close also tries once to send those that wait for another's.
func (r *Recorder) Close() {
	r.outward.flush()
	r.local.flush()
}

func (r *Recorder) write(all map[app.ID]*batch) {
	for id, b := range all {
		log := r.opts.Logs.Open(id)
		log.Add(Source, b.lines())
		log.Close()
		if !r.opts.Holds(id) { // it has left meanwhile, and nothing else would delete the file
			_ = r.opts.Logs.Remove(id)
		}
	}
}

func (r *Recorder) sendAll(all map[app.ID]*batch) {
	var sends errgroup.Group
	sends.SetLimit(64)
	var silent sync.Map // of peer.ID: one wait for each is enough
	for id, b := range all {
		sends.Go(func() error {
			if b.tries++; !r.send(unanswered{id, b.text, b.omitted, b.refused}, b.replicas, &silent) && b.tries < maxTries {
				r.outward.add(id, b.text, true, *b)
			}
			return nil
		})
	}
	_ = sends.Wait()
}

// send reports false only if no replica can have got the batch.
func (r *Recorder) send(sent unanswered, replicas []peer.ID, silent *sync.Map) bool {
	for _, node := range replicas {
		if _, known := silent.Load(node); known || !r.answers(node) {
			silent.Store(node, true)
			continue
		}
		ctx, cancel := context.WithTimeout(context.Background(), sendTime)
		_, err := peer.Call[struct{}](ctx, r.opts.Peers, node, unansweredCall, sent)
		cancel()
		if _, declined := errors.AsType[*peer.RemoteError](err); !declined {
			return true
		}
	}
	return false
}

func (r *Recorder) answers(node peer.ID) bool {
	ctx, cancel := context.WithTimeout(context.Background(), pingTime)
	defer cancel()
	return node == r.opts.Peers.Self() || r.opts.Peers.Ping(ctx, node) == nil
}

func (r *Recorder) receive(_ context.Context, _ peer.ID, got unanswered) (struct{}, error) {
	if !r.opts.Holds(got.ID) {
		return struct{}{}, errors.New("this node does not hold the stack")
	}
	r.local.add(got.ID, got.Lines, true, batch{omitted: got.Omitted})
	if r.opts.Refused != nil && got.Refused > 0 {
		r.opts.Refused(got.ID, got.Refused)
	}
	return struct{}{}, nil
}
