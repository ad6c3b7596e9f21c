package host

import (
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"

	"tidewell/internal/app"
	"tidewell/internal/damage"
	"tidewell/internal/host/egress"
	"tidewell/internal/host/link"
	"tidewell/internal/host/sandbox"
	"tidewell/internal/host/service"
)

// network is what a stack's parts share.
type network struct {
	box     *sandbox.Box
	links   *link.Table
	gateway *egress.Gateway
}

// network does not remember a failure, which may pass.
func (in *Instance) network() (_ *network, err error) {
	in.networkMu.Lock()
	defer in.networkMu.Unlock()
	if in.opened == nil {
		in.opened, err = in.openNetwork()
	}
	return in.opened, err
}

func (in *Instance) openNetwork() (*network, error) {
	if in.ctx.Err() != nil {
		return nil, ErrKilled
	}
	take := in.host.sandboxes.TakeFor
	if awaitsRenewal(in.spec.Sealed) {
		take = in.host.sandboxes.TakeAnewFor
	}
	box, err := take(string(in.spec.ID))
	if err != nil {
		return nil, err
	}
	in.limitCPU(box, in.spec.Release)
	box.IdleWhile(in.isIdle)
	opts := link.Options{
		InNet:  box.Do,
		UID:    in.uid,
		OnWake: func(name app.Part) { in.parts[name].bringUp() },
	}
	links, err := link.Open(in.spec.Sealed.Links, opts)
	if damage.Proved(err) {
		// No image can get its sockets from an empty table, so every part will boot.
		in.log.Printf("the saved connections are unusable: %v", err)
		links, err = link.Open(nil, opts)
	}
	if err != nil {
		box.Close()
		return nil, fmt.Errorf("open links: %w", err)
	}
	outbound := in.host.outbound
	outbound.Gate, outbound.Logf, outbound.Unread = in.gate, in.log.Printf, box.Unread
	outbound.Admit = func(inner *net.TCPConn) error { return in.admitOutbound(box, inner) }
	outbound.Diverted = func(conn *net.TCPConn) error { return in.serveHeldCaller(links, conn) }
	n := &network{box: box, links: links, gateway: egress.Serve(box.Exit, box.Resolver, outbound)}
	for name := range serverPorts {
		if links.Holds(name) {
			continue
		} else if err := n.holdCallers(name); err != nil {
			n.close()
			return nil, err
		}
	}
	return n, nil
}

// limitCPU holds all that runs in the stack to the release's quota.
func (in *Instance) limitCPU(box *sandbox.Box, release app.Release) {
	if err := box.LimitCPU(release.Limits.CPUs); err != nil {
		in.host.opts.Logger.Warn("a stack's limit on processors was not set", "stack", in.spec.ID, "error", err)
	}
}

func (n *network) close() {
	n.gateway.Close()
	n.links.Close()
	n.box.Close()
}

// serverPorts has the parts that a connection wakes. Only the node calls the app.
var serverPorts = map[app.Part]int{app.DB: service.PostgresPort, app.Cache: service.RedisPort}

// holdCallers makes new connections to a part wait, and start it, until admitCallers.
// Without it they would be refused while the part is down or recovering.
func (n *network) holdCallers(name app.Part) error {
	if port, server := serverPorts[name]; server {
		return n.box.Divert(port)
	}
	return nil
}

// shareListener keeps a server's port from refusing callers between its death and holdCallers.
func (p *process) shareListener(name app.Part) {
	if port, server := serverPorts[name]; server {
		p.listener = p.net.links.ShareListener(name, p.cell.MainPID(), port)
	}
}

func (n *network) admitCallers(name app.Part) error {
	if port, server := serverPorts[name]; server {
		if err := n.box.Undivert(port); err != nil {
			return err
		}
	}
	n.links.Forward(name)
	return nil
}

// serveHeldCaller passes a held connection on once its part serves.
func (in *Instance) serveHeldCaller(links *link.Table, conn *net.TCPConn) error {
	for name, port := range serverPorts {
		if port == conn.LocalAddr().(*net.TCPAddr).Port {
			if err := in.Ensure(in.ctx, name); err != nil {
				return err
			}
			return links.Adopt(name, conn)
		}
	}
	return errors.New("no part has that port")
}

// strayPorts lists the listening ports that the platform did not hand out.
func (a *appPart) strayPorts(n *network) []int {
	ports, _ := n.box.ListeningPorts() // only ever a hint
	known := slices.Collect(maps.Values(serverPorts))
	a.in.mu.Lock()
	defer a.in.mu.Unlock()
	known = append(known, a.sealed.Port)
	for proc := range a.in.processes {
		known = append(known, proc.Port)
	}
	return slices.DeleteFunc(ports, func(port int) bool { return slices.Contains(known, port) })
}
