package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"tidewell/internal/host/service"
	"tidewell/internal/wait"
)

// probeTimeout is how long a program has to answer one probe.
const probeTimeout = 5 * time.Second

// A replay goes on while it has used one part in leastReplayShare of a processor. Answering probes takes far less.
const leastReplayShare = 50

// awaitServing waits until a booting program listens, and passes its probe if it has one.
func (p *process) awaitServing(ctx context.Context) error {
	var objection error // of the latest probe that got a connection
	var worked time.Duration
	for began := time.Now(); ; {
		connected, err := p.probe(ctx)
		if err == nil {
			return nil
		}
		if p.Replays && time.Since(began) > p.BootTimeout {
			if cpu := p.cell.CPU(); cpu-worked > p.BootTimeout/leastReplayShare {
				began, worked = time.Now(), cpu
			}
		}
		waited := time.Since(began)
		pause := probePause(waited / 8) // a connection costs a program nothing until it listens
		if connected {
			if objection, pause = err, probePause(waited); p.HTTPProbe != nil {
				pause = service.HealthProbeGap
			}
		}
		if waited > p.BootTimeout && objection != nil {
			return fmt.Errorf("it was not ready within %s: %w", p.BootTimeout, objection)
		} else if waited > p.BootTimeout {
			return p.neverListened()
		}
		select {
		case <-time.After(pause):
		case <-p.cell.Init.Ended():
			if wait.Closed(p.cell.Init.Dying()) && wait.On(ctx, p.cell.Init.Done()) != nil {
				return context.Cause(ctx)
			}
			if p.in.ctx.Err() != nil {
				return ErrKilled // ctx may hear of it only later
			} else if objection != nil {
				return fmt.Errorf("%s before it was ready: %w", p.fate(), objection)
			}
			return fmt.Errorf("%s before it listened on port %d", p.fate(), p.Port)
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func probePause(waited time.Duration) time.Duration {
	return min(2*time.Millisecond+waited/32, 100*time.Millisecond)
}

func (p *process) probe(ctx context.Context) (connected bool, _ error) {
	if p.HTTPProbe == nil {
		return p.converse(ctx, p.Probe)
	}
	return p.probeHTTP(ctx, p.HTTPProbe)
}

func (p *process) probeHTTP(ctx context.Context, probe service.HTTPProbe) (connected bool, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	dial := func() (net.Conn, error) { return p.dialProbe(ctx) }
	return p.converse(ctx, func(conn net.Conn) error { return probe.Run(conn, dial) })
}

// converse calls talk, unless nil, on a new connection that passes any hold on callers.
func (p *process) converse(ctx context.Context, talk func(net.Conn) error) (connected bool, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	conn, err := p.dialProbe(ctx)
	if err != nil {
		return false, err
	}
	defer conn.Close()
	if talk == nil {
		return true, nil
	}
	return true, talk(conn)
}

// dialProbe returns a connection that fails after probeTimeout, or once ctx ends.
func (p *process) dialProbe(ctx context.Context) (net.Conn, error) {
	deadline := time.Now().Add(probeTimeout)
	dialling, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	conn, err := p.net.box.Probe(dialling, p.Port)
	if err != nil {
		return nil, err
	}
	_ = conn.SetDeadline(deadline)
	context.AfterFunc(ctx, func() { _ = conn.SetDeadline(time.Now()) })
	return conn, nil
}

// HostName is what the node calls the app in its own requests.
func (a *appPart) HostName() string {
	return a.in.spec.ID.Name() + "." + cmp.Or(a.in.host.opts.Domain, "localhost")
}

func (p *process) neverListened() error {
	problem := fmt.Sprintf("it did not listen on port %d within %s", p.Port, p.BootTimeout)
	if others := p.in.web.strayPorts(p.net); len(others) > 0 {
		problem += fmt.Sprintf(", but something listens on %v", others)
	}
	return errors.New(problem + ": make it listen at 127.0.0.1 or 0.0.0.0 on the port in the PORT variable, or set PORT to its own")
}
