package host

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tidewell/internal/host/service"
	"tidewell/internal/wait"
)

// portPatience outlasts the closing of a listener whose owner has gone.
const portPatience = 3 * time.Second

// contestedPort finds a port that two versions of the app would both want: the new
// one's own, or another that the kernel did not choose.
func (a *appPart) contestedPort(n *network, own int) (port int, contested bool) {
	const firstEphemeral = 32768
	a.in.mu.Lock()
	current, isFixed := service.FixedPort(a.in.release) // if it is not running, a request may boot it at any time
	a.in.mu.Unlock()
	if ports, _ := n.box.ListeningPorts(); slices.Contains(ports, own) || isFixed && current == own {
		return own, true
	}
	if strays := a.strayPorts(n); len(strays) > 0 && strays[0] < firstEphemeral {
		return strays[0], true
	}
	return 0, false
}

// awaitOldVersions waits until the replaced versions of the app that had the port are gone, or all of them for port 0.
func (a *appPart) awaitOldVersions(ctx context.Context, port int) error {
	a.in.mu.Lock()
	old := a.oldVersions()
	a.in.mu.Unlock()
	for _, proc := range old {
		if port != 0 && proc.Port != port {
			continue
		} else if err := a.in.wait(ctx, proc.gone); err != nil {
			return err
		}
	}
	return nil
}

// oldVersions returns those that were replaced, and have yet to leave. The caller holds mu.
func (a *appPart) oldVersions() (old []*process) {
	for proc := range a.in.processes {
		if proc.drained != nil {
			old = append(old, proc)
		}
	}
	return old
}

// awaitFreePort comes before a boot, whose probe would take any listener for the program's.
func (p *process) awaitFreePort(ctx context.Context) error {
	if err := p.in.web.awaitOldVersions(ctx, p.Port); err != nil {
		return err
	}
	for began := time.Now(); ; {
		if !p.isPortTaken(ctx) || ctx.Err() != nil {
			return context.Cause(ctx)
		} else if time.Since(began) > portPatience {
			return fmt.Errorf("something else listens on port %d, such as a command from `tidewell run`: end that, or set another PORT", p.Port)
		}
		wait.For(ctx, 50*time.Millisecond)
	}
}

func (p *process) isPortTaken(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, p.BootTimeout) // a listener whose queue is full never answers
	defer cancel()
	conn, err := p.net.box.Probe(ctx, p.Port)
	if err == nil {
		_ = conn.Close()
	}
	return err == nil || ctx.Err() != nil
}

func (a *appPart) closeIdle() {
	if a.in.spec.CloseIdle != nil {
		a.in.spec.CloseIdle()
	}
}
