package route

import (
	"context"
	"time"

	"github.com/fxamacker/cbor/v2"

	"tidewell/internal/codec"
	"tidewell/internal/peer"
	"tidewell/internal/stack"
)

const (
	heraldChannel = "route.herald"
	// heraldTime is how long a wake goes on for an Ask that has yet to come itself.
	heraldTime = time.Second
)

// Herald returns once there is a connection to a replica. If that is new, the wake begins during its handshake.
func Herald(ctx context.Context, peers *peer.Transport, node peer.ID, ask stack.Ask) error {
	payload, _ := cbor.Marshal(ask) // strings and numbers always encode
	return peers.Herald(ctx, node, heraldChannel, payload)
}

// ServeHeralds begins those wakes. An Ask can be repeated, and the real one meets any error again.
func ServeHeralds(peers *peer.Transport, locate func(context.Context, stack.Ask) (stack.Answer, error)) {
	peers.OnMessage(heraldChannel, func(_ peer.ID, payload []byte) {
		var ask stack.Ask
		if codec.Decode(payload, &ask) != nil {
			return
		}
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), heraldTime)
			defer cancel()
			_, _ = locate(ctx, ask)
		}()
	})
}
