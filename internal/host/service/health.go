package service

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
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
		// Package http would respell some paths. If the write fails, so does the read.
		fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: %s\r\nUser-Agent: Tidewell health check\r\nConnection: close\r\n\r\n", path, host)
		in := bufio.NewReader(io.LimitReader(conn, maxHealthBytes))
		for {
			response, err := http.ReadResponse(in, nil)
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
