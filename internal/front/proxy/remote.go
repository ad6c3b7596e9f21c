package proxy

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"time"

	"tidewell/internal/front/line"
	"tidewell/internal/front/upstream"
	"tidewell/internal/peer"
	"tidewell/internal/stack"
)

const (
	// homeService carries HTTP/1.1 from an entry to a home.
	homeService = "proxy"
	// forwardHeader tells the home "STACK-ID MILLISECONDS-LEFT-TO-HOLD", in a second value the caller, and in a third its wait.
	forwardHeader = "Tidewell-Forward"
	// hintedHeader carries the Ask's Domain.
	hintedHeader = "Tidewell-Hinted"
	// overloadHeader marks a home's refusal for line.ErrOverloaded.
	overloadHeader = "Tidewell-Overloaded"
	// blockedHeader stands for the outcome Blocked, which an earlier release's entry would turn into a 502.
	blockedHeader = "Tidewell-Blocked"
)

// localPorts returns how many connections this machine can have to one address.
func localPorts() int {
	first, last := 32768, 60999 // the kernel's default
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	_, _ = fmt.Sscan(string(text), &first, &last)
	return last - first + 1
}

// warm overlaps the handshake with a likely home with the wake.
// It outlasts the request, or else each of a series of quick ones would begin a handshake and break it off.
func (p *Proxy) warm(ctx context.Context, node peer.ID) {
	const handshakeTime = time.Second
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), handshakeTime)
	defer cancel()
	r, stop := p.homes.Watch(node)
	defer stop()
	r.Warm(ctx)
}

// sendToHome sends the request to the node that runs the app, and passes its response on.
func (p *Proxy) sendToHome(hold context.Context, x *exchange) error {
	home, stop := p.homes.Watch(x.home.Node)
	defer stop()
	if !isFairShare(x.company, p.ports-home.Users()) {
		return notSent{errTooManyHeld}
	}
	get := home.Get
	if x.company < upstream.MaxDials {
		get = home.GetAhead
	}
	conn, err := get(hold)
	if err != nil {
		return notSent{fmt.Errorf("%w: %w", upstream.ErrServerGone, err)}
	}
	p.lobby.leave(x)
	ctx, release := upstream.WhileAlive(x.r.Context(), home.Alive)
	defer release()
	until, _ := hold.Deadline()
	forward := string(x.ask.ID) + " " + strconv.FormatInt(time.Until(until).Milliseconds(), 10)
	x.r.Header[forwardHeader] = x.withWait([]string{forward, strconv.FormatUint(uint64(x.caller), 10)})
	if delete(x.r.Header, hintedHeader); x.ask.Domain != "" {
		x.r.Header[hintedHeader] = []string{x.ask.Domain}
	}
	if x.streamed != nil { // it can be read only once, so it stays here until a home has let the request in
		x.r.Header.Set("Expect", "100-continue")
	}
	resp, err := conn.Do(ctx, x.r, nil) // the home has gated it
	delete(x.r.Header, "Expect")
	x.bodySpent = err != nil || !resp.WithholdsBody()
	if err != nil {
		return err
	}
	defer resp.Close()
	outcome := Outcome(resp.Header.Get(ErrorHeader))
	if resp.Header[blockedHeader] != nil {
		outcome = Blocked
	}
	if outcome != "" {
		resp.Discard()
	}
	switch outcome {
	case "":
	case misdirected:
		return notSent{errMisdirected}
	case Blocked:
		return notSent{stack.ErrBlocked}
	case Refused:
		if resp.Header[overloadHeader] != nil {
			return notSent{line.ErrOverloaded}
		}
		return notSent{errHomeRefused}
	default:
		return fmt.Errorf("the app's home reported the outcome %q", outcome)
	}
	resp.SendBody()
	x.noteWake(resp.Header.Get(WakeHeader), resp.Header.Get(timingHeader))
	return x.relay(ctx, resp)
}
