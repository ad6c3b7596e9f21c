package proxy

import (
	"maps"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/net/http/httpguts"
)

// ownHeader reports whether a header concerns one connection, or is the platform's.
// Neither kind is passed on.
func ownHeader(name string) bool {
	switch name {
	case "Connection", "Keep-Alive", "Proxy-Connection", "Proxy-Authenticate", "Proxy-Authorization", "Te", "Transfer-Encoding", "Upgrade", "Expect":
		return true
	}
	return strings.HasPrefix(name, "Tidewell-")
}

// prepareRequest turns a client's header into the one that the app gets.
func prepareRequest(r *http.Request, trusted []netip.Prefix) {
	header := r.Header
	connection, upgrade := header["Connection"], header["Upgrade"]
	wantsTrailers := httpguts.HeaderValuesContainsToken(header["Te"], "trailers")
	client := clientAddress(r)
	believed := isTrusted(client, trusted)
	named := namedBy(connection)
	for name := range header {
		read := asAppsRead(name)
		// A trusted proxy writes these names plainly. It would pass its client's other spellings on.
		if ownHeader(read) || describesClient(read) && (!believed || read != name) || named[name] {
			delete(header, name)
		}
	}
	// Cleartext HTTP/2 inside a tunnel would let the client write the headers below itself.
	if httpguts.HeaderValuesContainsToken(connection, "Upgrade") && upgrade != nil && !httpguts.HeaderValuesContainsToken(upgrade, "h2c") {
		header["Connection"], header["Upgrade"] = []string{"Upgrade"}, upgrade
	}
	if wantsTrailers {
		header["Te"] = []string{"trailers"}
	}

	scheme, port := "http", "80"
	if r.TLS != nil || believed && header.Get("X-Forwarded-Proto") == "https" {
		scheme, port = "https", "443"
	}
	if colon := strings.LastIndexByte(r.Host, ':'); colon > strings.LastIndexByte(r.Host, ']') {
		port = r.Host[colon+1:]
	}
	values := []string{strings.Join(append(header["X-Forwarded-For"], client), ", "), scheme, r.Host, port}
	for i, name := range [...]string{"X-Forwarded-For", "X-Forwarded-Proto", "X-Forwarded-Host", "X-Forwarded-Port"} {
		if i == 0 || header[name] == nil {
			header[name] = values[i : i+1 : i+1]
		}
	}
}

// asAppsRead returns a header's name as CGI-style servers take it: they read all punctuation as a hyphen.
func asAppsRead(name string) string {
	return http.CanonicalHeaderKey(strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) || unicode.IsDigit(r) {
			return r
		}
		return '-'
	}, name))
}

// namedBy returns the fields that a Connection header names. Searching it for each field would take minutes for a large one.
func namedBy(connection []string) map[string]bool {
	named := map[string]bool{}
	for _, value := range connection {
		for name := range strings.SplitSeq(value, ",") {
			named[http.CanonicalHeaderKey(strings.TrimSpace(name))] = true
		}
	}
	return named
}

// fitsHTTP1 reports whether the request can be written as HTTP/1.1 and mean the same.
// The HTTP/2 server lets spaces through in the method, the path and the host.
func fitsHTTP1(r *http.Request) bool {
	return r.ProtoMajor == 1 ||
		httpguts.ValidHeaderFieldName(r.Method) && !strings.ContainsAny(r.RequestURI, " \t") && httpguts.ValidHostHeader(r.Host)
}

// describesClient matches the headers that apps take for a proxy's word.
func describesClient(name string) bool {
	return strings.HasPrefix(name, "X-Forwarded-") || name == "Forwarded" || name == "X-Real-Ip"
}

func clientAddress(r *http.Request) string {
	client, _, _ := net.SplitHostPort(r.RemoteAddr)
	return client
}

func isTrusted(client string, trusted []netip.Prefix) bool {
	addr, err := netip.ParseAddr(client)
	return err == nil && slices.ContainsFunc(trusted, func(prefix netip.Prefix) bool { return prefix.Contains(addr.Unmap()) })
}

func copyResponseHeader(to http.Header, resp *http.Response) {
	connection := resp.Header["Connection"]
	named := namedBy(connection)
	to["Content-Type"] = nil // or the server would guess one
	for name, values := range resp.Header {
		if !ownHeader(name) && !named[name] {
			to[name] = values
		}
	}
	if resp.StatusCode == http.StatusNoContent || resp.StatusCode == http.StatusNotModified {
		delete(to, "Content-Length") // only the server for HTTP/1 does that by itself
	}
	if len(resp.Trailer) > 0 {
		to["Trailer"] = slices.Sorted(maps.Keys(passedTrailer(resp.Trailer, connection)))
	}
}

// passedTrailer returns the fields of a trailer that go on. Some servers merge them into the header, so
// they include none that a header would lose, and none that frames, routes or authenticates a message.
func passedTrailer(trailer http.Header, connection []string) http.Header {
	passed, named := http.Header{}, namedBy(connection)
	for name, values := range trailer {
		read := asAppsRead(name)
		if httpguts.ValidHeaderFieldName(name) && httpguts.ValidTrailerHeader(read) &&
			!ownHeader(read) && !describesClient(read) && !named[name] {
			passed[name] = values
		}
	}
	return passed
}
