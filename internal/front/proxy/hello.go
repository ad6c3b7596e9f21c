package proxy

import (
	"context"
	"crypto/tls"
	"time"

	"tidewell/internal/stack"
)

// expectTimeout ends the work for a handshake whose request would by then have done it itself.
const expectTimeout = time.Second

// Expecting returns a copy of config that starts to look for the app that a client names in its
// hello, and has its home begin to read. The request follows a round trip or two later.
func (p *Proxy) Expecting(config *tls.Config) *tls.Config {
	config = config.Clone()
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		go p.expect(hello.ServerName)
		return nil, nil
	}
	return config
}

// expect leaves every error for the request to meet.
func (p *Proxy) expect(host string) {
	ctx, cancel := context.WithTimeout(context.Background(), expectTimeout)
	defer cancel()
	target, err := p.opts.Router.Aim(ctx, host)
	if err != nil || p.opts.Router.Trusted(target.Name) != nil {
		return
	}
	if target.Door != 0 {
		p.opts.Peers.Connect(target.Door)
	}
	if guess, err := p.opts.Router.Guess(ctx, target.Name); err == nil {
		_ = stack.Expect(ctx, p.opts.Peers, guess.Node, guess.ID)
		if guess.Node != p.opts.Peers.Self() {
			p.warm(ctx, guess.Node)
		}
	}
}
