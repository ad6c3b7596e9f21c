package node

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"sync/atomic"
	"time"

	"tidewell/internal/api"
	"tidewell/internal/proxy"
	"tidewell/internal/route"
)

const drainTimeout = 10 * time.Second

// doors are the addresses that clients use. They open before the node has joined
// its cluster, so that a client gets a refusal it can retry and not a hang.
type doors struct {
	proxy, api *door
	homeSide   *proxy.Proxy
	profiler   net.Listener
}

// door is a listener whose connections go first to a server that refuses, and then to the real one.
type door struct {
	listener *net.TCPListener
	server   atomic.Pointer[http.Server]
	handOver chan struct{} // closed once the refusing server has let go of the listener
}

func openDoor(flag, addr string) (*door, error) {
	listener, err := net.Listen("tcp", addr)
	if err != nil {
		return nil, fmt.Errorf("listen at %s %s: %w", flag, addr, err)
	}
	d := &door{listener: listener.(*net.TCPListener), handOver: make(chan struct{})}
	refusing := &http.Server{Handler: http.HandlerFunc(refuseWhileStarting), ReadHeaderTimeout: 5 * time.Second}
	refusing.SetKeepAlivesEnabled(false)
	go func() {
		defer close(d.handOver)
		_ = refusing.Serve(borrowed{listener})
	}()
	return d, nil
}

func refuseWhileStarting(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Retry-After", "1")
	http.Error(w, "This node is still joining its cluster.", http.StatusServiceUnavailable)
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

func (d *door) serve(server *http.Server) {
	_ = d.listener.SetDeadline(time.Now())
	<-d.handOver
	_ = d.listener.SetDeadline(time.Time{})
	d.server.Store(server)
	go func() { _ = server.Serve(d.listener) }() // until drain or close
}

func (n *node) listen() (_ *doors, err error) {
	d := &doors{}
	defer func() {
		if err != nil {
			d.close()
		}
	}()
	if d.proxy, err = openDoor("--http", n.config.HTTP); err != nil {
		return nil, err
	}
	if d.api, err = openDoor("--api", n.config.API); err != nil {
		return nil, err
	}
	if n.config.Profile != "" {
		if d.profiler, err = net.Listen("tcp", n.config.Profile); err != nil {
			return nil, fmt.Errorf("listen at --profile %s: %w", n.config.Profile, err)
		}
		mux := http.NewServeMux()
		mux.HandleFunc("/debug/pprof/", pprof.Index)
		mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
		mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
		go func() { _ = http.Serve(d.profiler, mux) }()
	}
	return d, nil
}

func (n *node) serve(d *doors, token string) {
	router := route.New(n.cluster.Directory, route.OverPeers(n.cluster.Peers), n.config.Domain)
	d.homeSide = proxy.New(proxy.Options{
		Router: router, Peers: n.cluster.Peers, Admit: proxy.AdmitTo(n.stacks), TrustedProxies: n.config.TrustedProxy, Logger: n.logger,
	})
	d.proxy.serve(d.homeSide.Server())
	d.api.serve(api.New(api.Options{Cluster: n.cluster, Stacks: n.stacks, Host: n.host, Bundles: n.bundles, Router: router, Token: token}).Server())
}

// drain lets the requests that entered here finish. The API's streams may never end, so they are cut.
func (d *doors) drain(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, drainTimeout)
	defer cancel()
	_ = d.proxy.server.Load().Shutdown(ctx)
	_ = d.homeSide.Shutdown(ctx)
}

func (d *doors) close() {
	for _, door := range []*door{d.proxy, d.api} {
		if door != nil {
			door.listener.Close()
		}
	}
	if d.profiler != nil {
		d.profiler.Close()
	}
}
