package service

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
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
	idleMethod, idlePath = "PROBE", "/.tidewell"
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
		return judge(answer, err, app.PassesHealthCheck)
	}
}

// DeployProbe is what a release must pass to go live. Without a health path, that is any answer but a gateway's word that it has none.
func DeployProbe(host, path string) HTTPProbe {
	isOwn := func(status int) bool { return status != http.StatusBadGateway && status != http.StatusGatewayTimeout }
	return func(send errand.Send) error {
		if path != "" {
			answer, err := errand.Follow(send, errand.Target{Host: host, Path: path}, probeHeader)
			return judge(answer, err, app.PassesHealthCheck)
		}
		// A gateway passes a whole URL on, and a hand-written server that acts on every path finds none in it.
		answer, err := errand.Ask(send, idleMethod, errand.Target{Host: host, Path: "http://" + host + idlePath}, probeHeader)
		if judge(answer, err, isOwn) != nil { // some servers hang up on a method that they do not know
			answer, err = errand.Ask(send, http.MethodGet, errand.Target{Host: host, Path: "/"}, probeHeader)
		}
		return judge(answer, err, isOwn)
	}
}

func judge(answer errand.Answer, err error, passes func(status int) bool) error {
	if err != nil {
		return fmt.Errorf("GET %s got no answer: %w", answer.From.Path, err)
	} else if !passes(answer.StatusCode) {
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
