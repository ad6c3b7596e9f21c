package proxy

import (
	"context"
	"net/http"
)

// serveSite answers for an app that is a static site, and reports whether it is one.
func (p *Proxy) serveSite(hold context.Context, x *exchange) (isSite bool, _ error) {
	if p.opts.Site == nil {
		return false, nil
	}
	site, err := p.opts.Site(hold, x.ask)
	if err != nil {
		return true, notSent{err}
	} else if site == nil {
		return false, nil
	}
	p.lobby.leave(x)
	if x.home != nil {
		x.home.Answered()
	}
	x.report(Forwarded)
	x.client.willAnswer(http.StatusOK, false)
	x.closeIfBodyUnread()
	x.tally.status = http.StatusOK
	if p.opts.CountSite != nil {
		defer func() { p.opts.CountSite(x.ask.ID, x.tally.amounts()) }() // also if the response is broken off
	}
	site.ServeHTTP(talliedWriter{x.w, &x.tally}, x.r)
	return true, nil
}
