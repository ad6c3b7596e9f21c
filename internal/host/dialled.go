package host

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"sync"
	"sync/atomic"

	"tidewell/internal/wait"
)

var errEndedByForce = errors.New("the app was stopped or killed")

// dialling is what a process knows of one of the node's connections to it.
type dialling struct {
	cut       func()
	streaming chan struct{} // closed once it may stay open for ever
}

// dialledConn is a connection from the node to a process.
type dialledConn struct {
	*net.TCPConn
	to          *process
	memoryKills int // before it was dialled
	release     func()
	noteStream  func()
	upgraded    atomic.Bool
}

// Read fails in place of an end that the app may not have meant. The kernel closes a killed
// process's sockets cleanly, and a close is how some servers end a response.
func (c *dialledConn) Read(p []byte) (int, error) {
	n, err := c.TCPConn.Read(p)
	if errors.Is(err, io.EOF) && c.to.isOfApp() && c.mayBeForced() {
		return n, errEndedByForce
	}
	return n, err
}

func (c *dialledConn) mayBeForced() bool {
	switch to := c.to; {
	case to.cell.MemoryKills() != c.memoryKills:
		return true
	case to.stopNote.Load() == nil || to.outlived.Load():
		return to.cell.Crashed()
	default: // ending its upgraded connections is what an app is given time for
		return !c.upgraded.Load() || to.overdue.Load()
	}
}

// NoteUpgrade is a part of upstream.AppConn.
func (c *dialledConn) NoteUpgrade() {
	c.upgraded.Store(true)
	c.noteStream()
}

// NoteEvents is a part of upstream.AppConn.
func (c *dialledConn) NoteEvents() { c.noteStream() }

// IsHeld is a part of upstream.AppConn.
func (c *dialledConn) IsHeld() bool { return c.to.net.box.HoldsOtherEnd(c.TCPConn) }

func (c *dialledConn) Close() error {
	defer c.release()
	return c.TCPConn.Close()
}

// dial connects to the process, unless a newer version has taken its place, or may have during a hold.
func (p *process) dial(ctx context.Context) (conn net.Conn, retired bool, err error) {
	closed := make(chan struct{})
	hangUp := sync.OnceFunc(func() { p.hangUp(closed) })
	var uncut context.Context
	own := dialling{streaming: make(chan struct{})}
	p.in.mu.Lock()
	if held := p.held; held != nil && !wait.Closed(held) {
		p.in.mu.Unlock()
		return nil, wait.On(ctx, held) == nil, context.Cause(ctx)
	}
	if retired = p.drained != nil; !retired {
		uncut, own.cut = context.WithCancel(context.Background())
		p.dialled[closed] = own
	}
	p.in.mu.Unlock()
	if retired {
		return nil, true, nil
	}
	kills := p.cell.MemoryKills()
	dial := p.net.box.Dial
	if p.isOfApp() && !p.predatesProxy {
		dial = p.net.box.DialAsProxy
	}
	tcp, err := dial(ctx, p.Port)
	if err != nil {
		hangUp()
		return nil, false, fmt.Errorf("connect to %s: %w", p.source, err)
	}
	dialled := &dialledConn{TCPConn: tcp, to: p, memoryKills: kills, release: hangUp, noteStream: sync.OnceFunc(func() { close(own.streaming) })}
	context.AfterFunc(uncut, func() { _ = dialled.Close() })
	return dialled, false, nil
}

func (p *process) hangUp(closed chan struct{}) {
	p.in.mu.Lock()
	defer p.in.mu.Unlock()
	close(closed)
	if delete(p.dialled, closed); len(p.dialled) == 0 && p.drained != nil {
		close(p.drained)
	}
}

// shutOut closes the node's connections to a process, such as those of tunnels.
// New ones wait for letIn, which must be called after an error too.
func (p *process) shutOut(ctx context.Context) (letIn func(), _ error) {
	letIn = p.holdDials()
	p.in.mu.Lock()
	dialled := maps.Clone(p.dialled)
	p.in.mu.Unlock()
	for closed, conn := range dialled {
		conn.cut()
		if err := wait.On(ctx, closed); err != nil {
			return letIn, err
		}
	}
	return letIn, nil
}
