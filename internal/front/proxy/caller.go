package proxy

import (
	"hash/maphash"
	"net/http"
	"strconv"

	"tidewell/internal/front/upstream"
)

// callerOf tells who may share a connection to an app: the requests that come on one connection with the same
// credentials. Another proxy's connection carries strangers, and one that has brought a single request may bring no more.
// It reads the header as the client sent it.
func (p *Proxy) callerOf(r *http.Request) upstream.Caller {
	s := socketOf(r)
	if !s.used.Swap(true) || r.Close || r.Header["Via"] != nil || isTrusted(clientAddress(r), p.opts.TrustedProxies) {
		return 0
	}
	for name := range r.Header {
		if describesClient(name) {
			return 0
		}
	}
	var hash maphash.Hash
	hash.SetSeed(s.seed)
	for _, name := range [...]string{"Cookie", "Authorization"} {
		for _, value := range r.Header[name] {
			_, _ = hash.WriteString(value)
			_ = hash.WriteByte(0)
		}
	}
	return upstream.Caller(hash.Sum64())
}

// forwardedCaller returns the caller that an entry has named. Older ones name none.
func forwardedCaller(r *http.Request) upstream.Caller {
	var caller uint64
	if values := r.Header[forwardHeader]; len(values) > 1 {
		caller, _ = strconv.ParseUint(values[1], 10, 64)
	}
	return upstream.Caller(caller)
}
