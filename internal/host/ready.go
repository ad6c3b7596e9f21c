package host

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"
)

// probeTimeout is how long a program has to answer one probe.
const probeTimeout = 5 * time.Second

// awaitServing waits until a booting program listens, and passes its probe if it has one.
func (p *process) awaitServing(ctx context.Context) error {
	var objection error // of the latest probe that got a connection
	for began := time.Now(); ; {
		connected, err := p.converse(ctx, p.Probe)
		if err == nil {
			return nil
		}
		waited := time.Since(began)
		pause := probePause(waited / 8) // a connection costs a program nothing until it listens
		if connected {
			objection, pause = err, max(probePause(waited), p.ProbeGap)
		}
		if waited > p.BootTimeout && objection != nil {
			return fmt.Errorf("it was not ready within %s: %w", p.BootTimeout, objection)
		} else if waited > p.BootTimeout {
			return p.neverListened()
		}
		select {
		case <-time.After(pause):
		case <-p.cell.Init.Done():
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

// converse calls talk, unless nil, on a new connection that passes any hold on callers.
func (p *process) converse(ctx context.Context, talk func(net.Conn) error) (connected bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	conn, err := p.net.box.Probe(ctx, p.Port)
	if err != nil {
		return false, err
	}
	defer conn.Close()
	if talk == nil {
		return true, nil
	}
	context.AfterFunc(ctx, func() { _ = conn.SetDeadline(time.Now()) })
	return true, talk(conn)
}

func (p *process) neverListened() error {
	problem := fmt.Sprintf("it did not listen on port %d within %s", p.Port, p.BootTimeout)
	if others := p.in.strayPorts(p.net); len(others) > 0 {
		problem += fmt.Sprintf(", but something listens on %v", others)
	}
	return errors.New(problem + ": make it listen at 127.0.0.1 or 0.0.0.0 on the port in the PORT variable, or set PORT to its own")
}
