package api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/duplex"
	"tidewell/internal/front/client"
	"tidewell/internal/front/route"
	"tidewell/internal/front/upstream"
	"tidewell/internal/host"
	"tidewell/internal/stack"
	"tidewell/internal/stack/verb"
	"tidewell/internal/wait"
)

const (
	causeTunnel = "tunnel"
	pingEvery   = time.Second
)

func switchToStream(w http.ResponseWriter) (upstream.Stream, error) {
	w.Header().Set("Connection", "Upgrade")
	w.Header().Set("Upgrade", client.Protocol)
	return upstream.Switch(w)
}

// tunnel joins the caller to the database or the cache. Every reply passes the gate.
func (a *API) tunnel(w http.ResponseWriter, call stackCall) error {
	part := app.Part(call.PathValue("part"))
	if part != app.DB && part != app.Cache {
		return failure(http.StatusBadRequest, "no tunnel leads to %q: use %s or %s", part, app.DB, app.Cache)
	}
	waking, cancel := context.WithTimeout(call.Context(), wakeTimeout)
	defer cancel()
	pass, err := a.Stacks.Admit(waking, stack.Ask{ID: call.id, Wake: part, Cause: causeTunnel})
	if errors.Is(err, stack.ErrUnavailable) && route.Passing(err) { // the stack has left since it was woken here
		return &stack.Elsewhere{}
	} else if err != nil {
		return err
	}
	defer pass.Done()
	pass.Streams()
	server, err := pass.Dial(waking)
	if err != nil {
		return fmt.Errorf("connect to %s: %w", part, err)
	}
	defer server.Close()
	caller, err := switchToStream(w)
	if err == nil {
		ctx, release := upstream.WhileAlive(call.Context(), pass.Context())
		defer release()
		upstream.SpliceSession(ctx, caller, upstream.Gated(ctx, server, pass.Confirm))
	}
	return err
}

// run runs a command.
func (a *API) run(w http.ResponseWriter, call stackCall) error {
	var command client.Command
	if err := json.Unmarshal([]byte(call.URL.Query().Get("command")), &command); err != nil || len(command.Argv) == 0 {
		return failure(http.StatusBadRequest, "no command was given")
	}
	spec := host.RunSpec{Argv: command.Argv}
	if command.Tools {
		releases, err := verb.Releases(call.Context(), a.Stacks, call.id)
		if err != nil {
			return err
		}
		if len(releases) > 0 {
			spec.Release = releases[len(releases)-1]
			spec.Release.OwnRoot, spec.Release.WorkDir, spec.Release.ImageEnv, spec.Release.Env = false, "", nil, nil
		}
	}
	return a.serveGuest(w, call, func(ctx context.Context, guest stack.Visit, s streams) (client.End, error) {
		spec.Stdin, spec.Stdout, spec.Stderr = s.in, s.out, s.errs
		if asked := command.Terminal; asked != nil {
			spec.Terminal = &host.Terminal{Kind: asked.Kind, Window: asked.Window, Resized: s.resized}
			_ = s.events.Resize(asked.Window) // the next ping fails too
		}
		exit, err := verb.Run(ctx, guest, spec)
		return client.End{Exit: exit}, err
	})
}

// streams are a guest's input and outputs.
type streams struct {
	in        io.Reader
	out, errs io.Writer
	events    *client.EventWriter
	resized   <-chan app.Window
}

// serveGuest does work beside the app, with Events going both ways: the caller's carry its input.
func (a *API) serveGuest(w http.ResponseWriter, call stackCall, work func(context.Context, stack.Visit, streams) (client.End, error)) error {
	guest, err := a.Stacks.Visit(call.Context(), call.id, stack.ToRun) // first, while the call can still go elsewhere
	if err != nil {
		return err
	}
	caller, err := switchToStream(w)
	if err != nil {
		guest.Leave()
		return err
	}
	converse(call.Context(), caller, outputPatience, func(ctx context.Context, s streams) (client.End, error) {
		defer guest.Leave()
		end, err := work(ctx, guest, s)
		return end, explainFor(w, err)
	})
	return nil
}

// converse does work for a caller, and ends it if that leaves, or takes no output for as long as the patience.
func converse(ctx context.Context, caller upstream.Stream, patience time.Duration, work func(context.Context, streams) (client.End, error)) {
	defer caller.Close()
	ctx, kill := context.WithCancel(ctx)
	defer kill()
	input, feed := io.Pipe()
	defer input.Close()
	fed := &lenientWriter{Writer: feed}
	callerLeft, resized := make(chan struct{}), make(chan app.Window, 1)
	go func() {
		defer close(callerLeft)
		defer kill()
		// Input that is cut off never reaches its end, where a command would take it for whole.
		if _, err := client.ReadSession(caller, fed, nil, func(w app.Window) { client.OfferWindow(resized, w) }); err == nil {
			_ = feed.Close()
			_, _ = io.Copy(io.Discard, caller)
		}
	}()
	events := client.NewEventWriter(impatientWriter{caller, patience, caller.SetWriteDeadline, nil})
	_ = events.AskForReceipts() // the next ping fails too
	go func() {                 // behind input that the command leaves unread, only a write shows that the caller has left
		for wait.For(ctx, pingEvery) && events.Ping() == nil {
		}
		kill()
	}()
	go func() { // receipts cannot pass such input either, so then the socket must tell
		for mayBeReading := duplex.Follow(caller); wait.For(ctx, client.ReceiptGap); {
			if mayBeReading() && fed.isWaiting.Load() || duplex.HeardWithin(caller, 2*client.ReceiptGap) {
				_ = caller.SetWriteDeadline(time.Now().Add(patience))
			}
		}
	}()
	end, err := work(ctx, streams{input, killOnError{events.Stdout(), kill}, killOnError{events.Stderr(), kill}, events, resized})
	finish(events, end, err)

	// Closing before the last input or receipt would reset the connection, and could lose the End.
	_ = input.Close()
	if ctx.Err() == nil {
		duplex.AwaitDelivery(caller)
	}
	_ = caller.SetReadDeadline(time.Now().Add(findTimeout))
	<-callerLeft
}

// lenientWriter drops what a command no longer reads.
type lenientWriter struct {
	io.Writer
	isWaiting atomic.Bool
}

func (l *lenientWriter) Write(p []byte) (int, error) {
	l.isWaiting.Store(true)
	defer l.isWaiting.Store(false)
	_, _ = l.Writer.Write(p)
	return len(p), nil
}

// killOnError ends a command whose output is being lost.
type killOnError struct {
	w    io.Writer
	kill func()
}

func (k killOnError) Write(p []byte) (int, error) {
	n, err := k.w.Write(p)
	if err != nil {
		k.kill()
	}
	return n, err
}
