package node

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"

	"tidewell/internal/front/proxy"
)

// startPatience is how long visitors wait for a node that is starting. Most starts are shorter, and so refuse nobody.
const startPatience = 2 * time.Second

// door is a listener whose connections go first to a server that refuses, and then to the real one.
type door struct {
	listener *net.TCPListener
	server   *http.Server
	wanted   chan struct{} // closed once the real server is ready
	handOver chan struct{} // closed once the refusing server has let go of the listener
}

// openDoor leaves connections in the kernel's queue for patience, and then refuses them, over TLS unless config is nil.
func openDoor(flag, addr string, config *tls.Config, patience time.Duration) (*door, error) {
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return nil, fmt.Errorf("listen at %s %s: %w", flag, addr, err)
	}
	d := &door{listener: listener.(*net.TCPListener), wanted: make(chan struct{}), handOver: make(chan struct{})}
	refusing := &http.Server{
		Handler: http.HandlerFunc(refuseWhileStarting), Protocols: new(http.Protocols),
		ReadHeaderTimeout: 5 * time.Second, IdleTimeout: 5 * time.Second, ErrorLog: log.New(io.Discard, "", 0),
	}
	refusing.Protocols.SetHTTP1(true)
	refusing.Protocols.SetUnencryptedHTTP2(true)
	refusing.SetKeepAlivesEnabled(false)
	go func() {
		defer close(d.handOver)
		select {
		case <-d.wanted:
			return
		case <-time.After(patience):
		}
		if config != nil {
			_ = refusing.Serve(tls.NewListener(borrowed{listener}, config))
		} else {
			_ = refusing.Serve(borrowed{listener})
		}
	}()
	return d, nil
}

// refuseWhileStarting drops the body afterwards. An HTTP/1 client may read nothing until it has sent it all.
func refuseWhileStarting(w http.ResponseWriter, r *http.Request) {
	const text, dropTime = "This node is still joining its cluster.\n", 30 * time.Second
	control := http.NewResponseController(w)
	_ = control.EnableFullDuplex()
	w.Header().Set("Retry-After", "1")
	w.Header().Set(proxy.ErrorHeader, string(proxy.Refused))
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	w.Header().Set("Content-Length", strconv.Itoa(len(text)))
	w.WriteHeader(http.StatusServiceUnavailable)
	_, _ = io.WriteString(w, text)
	if r.ProtoMajor == 1 && control.Flush() == nil {
		_ = control.SetReadDeadline(time.Now().Add(dropTime))
		_, _ = io.Copy(io.Discard, r.Body)
	}
}

// borrowed is a listener that its server cannot close, and stops serving at the first error.
type borrowed struct{ net.Listener }

func (borrowed) Close() error { return nil }

func (b borrowed) Accept() (net.Conn, error) {
	conn, err := b.Listener.Accept()
	if err != nil {
		return nil, net.ErrClosed
	}
	return conn, nil
}

func (d *door) giveTo(server *http.Server) {
	close(d.wanted)
	_ = d.listener.SetDeadline(time.Now())
	<-d.handOver
	_ = d.listener.SetDeadline(time.Time{})
	d.server = server
}

// serveApps speaks TLS unless config is nil.
func (d *door) serveApps(server *http.Server, config *tls.Config) {
	d.giveTo(server)
	go func() { _ = server.Serve(proxy.Listen(d.listener, config)) }()
}

func (d *door) serve(server *http.Server) {
	d.giveTo(server)
	if server.TLSConfig != nil {
		go func() { _ = server.ServeTLS(d.listener, "", "") }()
	} else {
		go func() { _ = server.Serve(d.listener) }()
	}
}

func (d *door) port() int { return d.listener.Addr().(*net.TCPAddr).Port }

// shutAll has the doors, of which some may be nil, take no more requests from the same moment on. It waits for those that they have.
func shutAll(ctx context.Context, doors ...*door) {
	var shutting sync.WaitGroup
	defer shutting.Wait()
	for _, d := range doors {
		if d != nil {
			shutting.Go(func() { _ = d.server.Shutdown(ctx) })
		}
	}
}
