package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strings"
	"time"
)

// The dialler's hello and the listener's verdict ride in the TLS handshake, as
// the protocols offered and the one chosen, so they cost no round trip.
const (
	protocol        = "tidewell/1"
	refuseOtherNode = "refuse/other-node"
	refuseNoService = "refuse/no-service"

	helloPrefix = "hello/"

	// A dial gives up early, as a fresh attempt gets through a healed network
	// sooner than a retransmission would. The listener can afford patience.
	dialTimeout   = 4 * time.Second
	acceptTimeout = 10 * time.Second
	maxHandshakes = 1024
	// vacatedFor is how long a successor's refusal stands. Each costs both ends a whole handshake.
	vacatedFor = time.Second
)

// ErrOtherNode is an ErrUnreachable whose cause is a successor at the same address.
var ErrOtherNode = errors.New("another node has its address now")

var errNoAddress = errors.New("its address is not known")

type residence struct {
	node ID
	addr string
}

// hello says who calls whom. A zero to means any node, and an empty service the
// shared connection.
type hello struct {
	from, to ID
	service  string
}

func (h hello) String() string {
	return helloPrefix + h.from.String() + "/" + h.to.String() + "/" + h.service
}

func parseHello(offered []string) (hello, error) {
	for _, text := range offered {
		rest, ok := strings.CutPrefix(text, helloPrefix)
		if fields := strings.SplitN(rest, "/", 3); ok && len(fields) == 3 {
			from, fromErr := ParseID(fields[0])
			to, toErr := ParseID(fields[1])
			return hello{from, to, fields[2]}, errors.Join(fromErr, toErr)
		}
	}
	return hello{}, errors.New("no hello")
}

// connect dials addr for as long as ctx allows, or h.to's own address if addr is empty.
// If early is set, it gives the message to send ahead, as late as can be.
func (t *Transport) connect(ctx context.Context, addr string, h hello, early func() []byte) (*tls.Conn, error) {
	if addr == "" {
		if addr = t.opts.Resolve(h.to); addr == "" {
			return nil, errNoAddress
		}
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, dialTimeout)
		defer cancel()
	}
	tried := residence{h.to, addr}
	if _, left := t.vacated.Load(tried); left {
		return nil, fmt.Errorf("greet %s: %w", addr, ErrOtherNode)
	}
	dial := t.opts.Dial
	if dial == nil {
		dial = new(net.Dialer).DialContext
	}
	raw, err := dial(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	h.from = t.opts.Self
	t.handshakes.Add(1)
	offered := []string{protocol, refuseOtherNode, refuseNoService, h.String()}
	if t.opts.Seed {
		offered = append(offered, seedMark)
	}
	if early != nil {
		offered = append(offered, t.keys[0].offerEarly(h, early())...)
	}
	tc := tls.Client(&socket{Conn: raw}, t.keys.dialConfig(offered))
	if err = tc.HandshakeContext(ctx); err == nil {
		switch tc.ConnectionState().NegotiatedProtocol {
		case protocol:
			return tc, nil
		case refuseOtherNode:
			err = ErrOtherNode
			t.vacated.Store(tried, true)
			time.AfterFunc(vacatedFor, func() { t.vacated.Delete(tried) })
		default:
			err = errStarting
		}
	} else if turnedAway(h, err) {
		err = ErrCrowded
	}
	_ = raw.Close()
	return nil, fmt.Errorf("greet %s: %w", addr, err)
}

func (t *Transport) acceptLoop() {
	slots := make(chan struct{}, maxHandshakes)
	for {
		raw, err := t.opts.Listener.Accept()
		if errors.Is(err, net.ErrClosed) || t.ctx.Err() != nil && err != nil {
			return
		}
		if err != nil {
			time.Sleep(redialGap) // out of descriptors, most likely
			continue
		}
		slots <- struct{}{}
		go func() {
			tc, h, ok := t.greet(raw)
			<-slots
			switch {
			case !ok:
				_ = raw.Close()
			case h.service == "":
				t.adopt(h).run(tc)
			case h.service == relayService:
				t.serveRelay(t.newStream(tc, h.from))
			default:
				t.offerStream(h.service, t.newStream(tc, h.from))
			}
		}()
	}
}

// greet runs the listener's half of the handshake.
func (t *Transport) greet(raw net.Conn) (tc *tls.Conn, h hello, ok bool) {
	var place stranger
	defer place.leave()
	tc = tls.Server(&socket{Conn: raw}, &tls.Config{
		GetConfigForClient: func(info *tls.ClientHelloInfo) (_ *tls.Config, err error) {
			if h, err = parseHello(info.SupportedProtos); err != nil {
				return nil, err
			}
			if err := place.admit(t, h, info.SupportedProtos); err != nil {
				return nil, err
			}
			key := t.keys.choose(info.SupportedProtos)
			if h.to != 0 && h.to != t.opts.Self {
				return key.config(refuseOtherNode), nil
			}
			if _, offered := t.services.Load(h.service); !offered && h.service != "" && h.service != relayService {
				return key.config(refuseNoService), nil
			}
			t.deliverEarly(h, info.SupportedProtos)
			return key.config(protocol), nil
		},
	})
	ctx, cancel := context.WithTimeout(t.ctx, acceptTimeout)
	defer cancel()
	t.handshakes.Add(1)
	err := tc.HandshakeContext(ctx)
	return tc, h, err == nil && tc.ConnectionState().NegotiatedProtocol == protocol
}

// isAlert reports whether the other end refused the handshake.
func isAlert(handshakeErr error) bool {
	op, ok := errors.AsType[*net.OpError](handshakeErr)
	return ok && op.Op == "remote error"
}

// adopt sends new traffic over an incoming connection. A node dials only when it
// has none, so any older one is probably dead.
func (t *Transport) adopt(h hello) *conn {
	shunned := t.opts.Shun != nil && t.opts.Shun(h.from)
	t.mu.Lock()
	defer t.mu.Unlock()
	c := t.addConn(h.from)
	if h.to != 0 && !shunned {
		if old := t.current[h.from]; old != nil {
			close(old.replaced)
		}
		t.current[h.from] = c
	}
	return c
}
