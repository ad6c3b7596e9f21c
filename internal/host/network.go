package host

import (
	"context"
	"fmt"
	"net/netip"
	"slices"

	"tidewell/internal/app"
	"tidewell/internal/egress"
	"tidewell/internal/link"
	"tidewell/internal/sandbox"
	"tidewell/internal/service"
)

// network is what a stack's parts share.
type network struct {
	box     *sandbox.Box
	links   *link.Table
	gateway *egress.Gateway
}

func (in *Instance) openNetwork() (*network, error) {
	if in.ctx.Err() != nil {
		return nil, ErrKilled
	}
	box, err := in.host.sandboxes.Take()
	if err != nil {
		return nil, err
	}
	opts := link.Options{
		InNet:    box.Do,
		UID:      in.spec.ID.UID(),
		OnWake:   in.wakeByLink,
		Farewell: map[app.Part][]byte{app.DB: []byte(service.PostgresFarewell), app.Cache: nil},
	}
	links, err := link.Open(in.spec.Sealed.Links, opts)
	if err != nil {
		// No image can get its sockets from an empty table, so every part will boot.
		in.log.Printf("the saved connections are unusable: %v", err)
		links, err = link.Open(nil, opts)
	}
	if err != nil {
		box.Close()
		return nil, fmt.Errorf("open links: %w", err)
	}
	return &network{box: box, links: links, gateway: in.host.serveOutbound(box, in.spec.Gate, in.log.Printf)}, nil
}

func (h *Host) serveOutbound(box *sandbox.Box, gate func(context.Context) error, logf func(string, ...any)) *egress.Gateway {
	opts := h.outbound
	opts.Gate, opts.Logf = gate, logf
	return egress.Serve(box.Exit, box.Resolver, opts)
}

func (n *network) close() {
	n.gateway.Close()
	n.links.Close()
	n.box.Close()
}

// wakeByLink starts a part that a neighbour has addressed. It does not block.
func (in *Instance) wakeByLink(name app.Part) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.ctx.Err() == nil {
		in.spawn(func() { _ = in.Ensure(in.ctx, name) }) // a start logs its own failure
	}
}

// awaitCallers holds the port of a part that has ended, so that a connection boots it.
// The app is not among those: only the node calls it.
func (n *network) awaitCallers(name app.Part, port int) error {
	if name == app.Web {
		return nil
	}
	return n.links.Expect(name, netip.AddrPortFrom(sandbox.Loopback, uint16(port)))
}

// strayPorts lists the listening ports that the platform did not hand out.
func (in *Instance) strayPorts(n *network) []int {
	ports, _ := n.box.ListeningPorts() // only ever a hint
	known := []int{service.PostgresPort, service.RedisPort}
	in.mu.Lock()
	defer in.mu.Unlock()
	known = append(known, in.parts[app.Web].sealed.Port)
	for proc := range in.processes {
		known = append(known, proc.Port)
	}
	return slices.DeleteFunc(ports, func(port int) bool { return slices.Contains(known, port) })
}
