package proxy

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"tidewell/internal/cluster/peer"
	"tidewell/internal/front/upstream"
)

const (
	// homeService carries HTTP/1.1 from an entry to a home.
	homeService = "proxy"
	// forwardHeader tells the home "STACK-ID MILLISECONDS-LEFT-TO-HOLD", and in a second value the caller.
	forwardHeader = "Tidewell-Forward"
)

// warm overlaps the handshake with a likely home with the wake.
func (p *Proxy) warm(ctx context.Context, node peer.ID) {
	r, stop := p.homes.Watch(node)
	defer stop()
	r.Warm(ctx)
}

// sendToHome sends the request to the node that runs the app, and passes its response on.
func (p *Proxy) sendToHome(hold context.Context, x *exchange) error {
	home, stop := p.homes.Watch(x.home.Node)
	defer stop()
	conn, err := home.Get(hold)
	if err != nil {
		return notSent{fmt.Errorf("%w: %w", upstream.ErrServerGone, err)}
	}
	p.lobby.leave(x)
	ctx, release := upstream.WhileAlive(x.r.Context(), home.Alive)
	defer release()
	until, _ := hold.Deadline()
	forward := string(x.ask.ID) + " " + strconv.FormatInt(time.Until(until).Milliseconds(), 10)
	x.r.Header[forwardHeader] = []string{forward, strconv.FormatUint(uint64(x.caller), 10)}
	x.offered = true
	resp, err := conn.Do(ctx, x.r, nil) // the home has gated it
	if err != nil {
		return err
	}
	defer resp.Close()
	outcome := Outcome(resp.Header.Get(ErrorHeader))
	if outcome != "" {
		resp.Discard()
	}
	switch outcome {
	case "":
	case misdirected:
		return notSent{errMisdirected}
	case Refused:
		return notSent{errHomeRefused}
	default:
		return fmt.Errorf("the app's home reported the outcome %q", outcome)
	}
	x.noteWake(resp.Header.Get(WakeHeader), resp.Header.Get(timingHeader))
	return x.relay(ctx, resp)
}
