package service

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"time"

	"tidewell/internal/app"
)

const (
	// HealthProbeGap keeps a boot's health checks from slowing the app, or filling its log.
	HealthProbeGap = 100 * time.Millisecond
	// maxHealthBytes bounds what is read of the answer.
	maxHealthBytes = 1 << 20
)

// HealthProbe returns a Service.Probe that asks a server for its health path.
func HealthProbe(host, path string) func(net.Conn) error {
	return func(conn net.Conn) error {
		request := &http.Request{
			Method: http.MethodGet, URL: &url.URL{Opaque: path}, Host: host, Close: true,
			Header: http.Header{"User-Agent": {"Tidewell health check"}},
		}
		_ = request.Write(conn) // if this fails, so does the read
		in := bufio.NewReader(io.LimitReader(conn, maxHealthBytes))
		for {
			response, err := http.ReadResponse(in, request)
			switch {
			case err != nil:
				return fmt.Errorf("GET %s got no answer: %w", path, err)
			case response.StatusCode < http.StatusOK:
				continue
			}
			_ = response.Body.Close() // it reads on, so that the app meets no broken pipe
			if !app.PassesHealthCheck(response.StatusCode) {
				return fmt.Errorf("GET %s was answered with %s", path, response.Status)
			}
			return nil
		}
	}
}
