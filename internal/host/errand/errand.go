// Package errand makes the platform's own requests to an app, such as health checks and scheduled calls,
// and follows redirects within the app. Every request goes to the app itself, whatever host it names.
package errand

import (
	"maps"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"
)

const maxRequests = 10

// Target is what a request asks for. Its Path may have a query, and is sent as it is.
type Target struct {
	HTTPS      bool
	Host, Path string
}

// Send takes one request to the app, and returns the response with its body read and closed.
type Send func(*http.Request) (*http.Response, error)

// Answer is the last response of an errand, and what it was asked for.
type Answer struct {
	*http.Response
	From Target
}

// IsRedirect reports whether the app pointed onward: out of itself, or in circles.
func (a Answer) IsRedirect() bool { return a.StatusCode/100 == 3 && a.Header.Get("Location") != "" }

// Ask makes one request.
func Ask(send Send, method string, to Target, header http.Header) (Answer, error) {
	request := &http.Request{Method: method, Host: to.Host, RequestURI: to.Path, URL: to.url(), Header: header.Clone()}
	if to.HTTPS {
		request.Header.Set("X-Forwarded-Proto", "https") // it crosses no network
	}
	response, err := send(request)
	return Answer{response, to}, err
}

// Follow is Ask with GET, again for each redirect within the app.
func Follow(send Send, to Target, header http.Header) (Answer, error) {
	for asked := []Target{to}; ; asked = append(asked, to) {
		answer, err := Ask(send, http.MethodGet, to, header)
		if err != nil || !answer.IsRedirect() {
			return answer, err
		}
		var isWithin bool
		if to, isWithin = to.resolve(answer.Header.Get("Location")); !isWithin || slices.Contains(asked, to) || len(asked) == maxRequests {
			return answer, nil
		}
	}
}

func (t Target) url() *url.URL {
	u, err := url.ParseRequestURI(t.Path)
	if err != nil {
		u = &url.URL{Path: t.Path} // it has a bare %
	}
	if u.Scheme, u.Host = "http", t.Host; t.HTTPS {
		u.Scheme = "https"
	}
	return u
}

// resolve takes another host for a name of the app's if the path is kept, as it is on the way to a canonical host.
func (t Target) resolve(location string) (next Target, isWithin bool) {
	from := t.url()
	to, err := from.Parse(location)
	if err != nil || to.Scheme != "http" && to.Scheme != "https" || to.Host == "" || !httpguts.ValidHostHeader(to.Host) {
		return next, false
	}
	next = Target{HTTPS: to.Scheme == "https", Host: to.Host, Path: strings.ReplaceAll(to.RequestURI(), " ", "%20")}
	return next, strings.EqualFold(to.Hostname(), from.Hostname()) || strings.TrimSuffix(to.Path, "/") == strings.TrimSuffix(from.Path, "/")
}

var languagePrefix = regexp.MustCompile(`(?i)^/[a-z]{2}([_-][a-z0-9]{2,4}){0,2}$`)

// IsFormOf reports whether t has the other's path and query, but for a final slash or a language's prefix.
func (t Target) IsFormOf(other Target) bool {
	own, asked := t.url(), other.url()
	prefix, hasPath := strings.CutSuffix(strings.TrimSuffix(own.Path, "/"), strings.TrimSuffix(asked.Path, "/"))
	return hasPath && (prefix == "" || languagePrefix.MatchString(prefix)) && maps.EqualFunc(own.Query(), asked.Query(), slices.Equal)
}
