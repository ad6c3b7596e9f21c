package service

import (
	"bufio"
	"bytes"
	"cmp"
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/host/errand"
)

const (
	// HealthProbeGap keeps a boot's health checks from slowing the app, or filling its log.
	HealthProbeGap = 100 * time.Millisecond
	// maxHealthBytes bounds what is read of the answer.
	maxHealthBytes = 1 << 20
	// No route takes this request, so it does no work: most servers turn the method down by themselves, once they have loaded the app.
	idleMethod, idlePath = "PROBE", "/tidewell-probe"
)

var probeHeader = http.Header{"User-Agent": {"Tidewell health check"}, "Connection": {"close"}}

// Dial opens another connection to a program that is being probed.
type Dial func() (net.Conn, error)

// An HTTPProbe checks by its requests that an app serves.
type HTTPProbe func(errand.Send) error

// BootProbe asks for the health path of a release that is live. There is no other version to fall back on, so any first answer below 500 will do.
func BootProbe(host, path string) HTTPProbe {
	return func(send errand.Send) error {
		answer, err := errand.Ask(send, http.MethodGet, errand.Target{Host: host, Path: path}, probeHeader)
		return judge(answer, err, isHealthy)
	}
}

// DeployProbe is what a release must pass to go live. Without a health path, that is any answer but a gateway's word that it has none.
func DeployProbe(host, path string) HTTPProbe {
	if path != "" {
		return pageProbe(host, path, isHealthy)
	}
	return func(send errand.Send) error {
		// A gateway passes a whole URL on, and a hand-written server that acts on every path finds none in it.
		answer, err := errand.Ask(send, idleMethod, errand.Target{Host: host, Path: "http://" + host + idlePath}, probeHeader)
		if judge(answer, err, isTheApps) == nil {
			return nil
		}
		return pageProbe(host, "/", isTheApps)(send) // some servers hang up on a method that they do not know
	}
}

// A Grade says how well an app answered for a page. A release must not get a lower one than the current release.
type Grade int

// The grades, worst first.
const (
	Crashes Grade = iota
	TurnsAway
	Forbids
	// Lacks is a 404 for the front page, as from an API, or from an app that has lost its routes.
	Lacks
	Serves
)

// GradeProbe runs the app's own code, by its health path or else its front page. It wants at least a grade, and stores the one that it gave.
func GradeProbe(host, healthPath string, least Grade, given *Grade) HTTPProbe {
	return pageProbe(host, cmp.Or(healthPath, "/"), func(r *http.Response) bool {
		*given = grade(r, healthPath != "")
		return *given >= least
	})
}

// grade takes a demand to log in and a maintenance page with Retry-After as meant.
func grade(r *http.Response, isHealthPath bool) Grade {
	switch status := r.StatusCode; {
	case !isTheApps(r), status == http.StatusInternalServerError:
		return Crashes
	case status == http.StatusForbidden: // as development servers answer for a name that they do not know
		return Forbids
	case status == http.StatusUnauthorized, status == http.StatusTooManyRequests:
		return Serves
	case status == http.StatusBadRequest, status > http.StatusBadRequest && isHealthPath,
		status == http.StatusServiceUnavailable && r.Header.Get("Retry-After") == "":
		return TurnsAway
	case status == http.StatusNotFound:
		return Lacks
	}
	return Serves
}

func pageProbe(host, path string, passes func(*http.Response) bool) HTTPProbe {
	return func(send errand.Send) error {
		answer, err := errand.Follow(send, errand.Target{Host: host, Path: path}, probeHeader)
		return judge(answer, err, passes)
	}
}

// Noting returns a probe that also stores the status of its latest answer. That of nil is nil.
func (probe HTTPProbe) Noting(status *int) HTTPProbe {
	if probe == nil {
		return nil
	}
	return func(send errand.Send) error {
		return probe(func(request *http.Request) (*http.Response, error) {
			response, err := send(request)
			if err == nil {
				*status = response.StatusCode
			}
			return response, err
		})
	}
}

func isHealthy(r *http.Response) bool { return app.PassesHealthCheck(r.StatusCode) }

// saysUnavailable matches the gateways whose word for an app that is not there is 503.
var saysUnavailable = regexp.MustCompile(`^(Apache|lighttpd|Varnish|envoy)($|[/ ])`)

// isTheApps is false for a gateway's word that it has no answer.
func isTheApps(r *http.Response) bool {
	if r.StatusCode == http.StatusServiceUnavailable {
		return r.Header.Get("Retry-After") != "" || !saysUnavailable.MatchString(r.Header.Get("Server"))
	}
	return r.StatusCode != http.StatusBadGateway && r.StatusCode != http.StatusGatewayTimeout
}

func judge(answer errand.Answer, err error, passes func(*http.Response) bool) error {
	if err != nil {
		return fmt.Errorf("GET %s got no answer: %w", answer.From.Path, err)
	} else if !passes(answer.Response) {
		return fmt.Errorf("GET %s was answered with %s", answer.From.Path, answer.Status)
	}
	return nil
}

// Run sends the first request on conn, and each later one on a connection of its own.
func (probe HTTPProbe) Run(conn net.Conn, dial Dial) error {
	return probe(func(request *http.Request) (_ *http.Response, err error) {
		if conn == nil {
			if conn, err = dial(); err != nil {
				return nil, err
			}
		}
		defer func() { _, conn = conn.Close(), nil }()
		return roundTrip(conn, request)
	})
}

func roundTrip(conn net.Conn, request *http.Request) (*http.Response, error) {
	// Package http would respell some paths. If the write fails, so does the read.
	var header bytes.Buffer
	_ = request.Header.Write(&header)
	fmt.Fprintf(conn, "%s %s HTTP/1.1\r\nHost: %s\r\n%s\r\n", request.Method, request.RequestURI, request.Host, &header)
	in := bufio.NewReader(io.LimitReader(conn, maxHealthBytes))
	for {
		response, err := http.ReadResponse(in, nil)
		if err != nil {
			return nil, err
		} else if response.StatusCode >= http.StatusOK {
			_ = response.Body.Close() // it reads on, so that the app meets no broken pipe
			return response, nil
		}
	}
}
