package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"syscall"

	"tidewell/internal/app"
	"tidewell/internal/front/upstream"
)

// Protocol is the Upgrade token of a call that turns into a two-way stream.
const Protocol = "tidewell"

// DatabaseName is both the database and the user that a tunnel's client asks for.
const DatabaseName = "app"

// Dial opens a tunnel to the app's database or cache, and wakes that part. The app
// stays awake until the connection is closed. The context bounds the dial only.
func (c *Client) Dial(ctx context.Context, name string, part app.Part) (net.Conn, error) {
	return c.upgrade(ctx, appPath(name, "/tunnel/"+url.PathEscape(string(part))))
}

func (c *Client) upgrade(ctx context.Context, path string) (upstream.Stream, error) {
	var socket net.Conn
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) { socket = got.Conn }})
	req, err := c.newRequest(ctx, http.MethodPost, path, nil)
	if err != nil {
		return upstream.Stream{}, err
	}
	req.Header.Set("Connection", "Upgrade")
	req.Header.Set("Upgrade", Protocol)
	resp, err := c.do(req)
	if err != nil {
		return upstream.Stream{}, err
	}
	if resp.StatusCode != http.StatusSwitchingProtocols {
		_ = resp.Body.Close()
		return upstream.Stream{}, fmt.Errorf("open a stream: the node answered %s", resp.Status)
	}
	return upstream.Stream{Conn: socket, Reader: resp.Body}, nil
}

// Command is a one-off command beside an app, with its environment, /data, database and cache.
type Command struct {
	Argv []string `json:"argv"`
	// Tools runs it on the node's system, which has PostgreSQL's programs, even if
	// the app brings its own root.
	Tools    bool      `json:"tools,omitempty"`
	Terminal *Terminal `json:"terminal,omitempty"`
}

// Run runs a command and returns its exit status. Any of the streams may be nil.
// The command is killed if ctx ends or stdin fails, so it never takes a broken
// input for a whole one.
func (c *Client) Run(ctx context.Context, name string, command Command, stdin io.Reader, stdout, stderr io.Writer) (exit int, err error) {
	if err := checkArgv(command.Argv); err != nil {
		return 0, err
	}
	encoded, err := json.Marshal(command)
	if err != nil {
		return 0, fmt.Errorf("encode command: %w", err)
	}
	end, err := c.exchangeOn(ctx, command.Terminal, appPath(name, "/run?command="+url.QueryEscape(string(encoded))), stdin, stdout, stderr)
	return end.Exit, err
}

// exchange makes a call whose Events go both ways.
func (c *Client) exchange(ctx context.Context, path string, stdin io.Reader, stdout, stderr io.Writer) (End, error) {
	return c.exchangeOn(ctx, nil, path, stdin, stdout, stderr)
}

func (c *Client) exchangeOn(ctx context.Context, terminal *Terminal, path string, stdin io.Reader, stdout, stderr io.Writer) (End, error) {
	stream, err := c.upgrade(ctx, path)
	if err != nil {
		return End{}, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	context.AfterFunc(ctx, func() { _ = stream.Close() })
	events := NewEventWriter(stream)
	go terminal.follow(ctx, events)
	go func() {
		if err := sendInput(events, stdin); err != nil {
			cancel(err)
		}
	}()
	var taken receipts
	go taken.send(ctx, events)
	end, err := readEvents(stream, taken.watch(stdout), taken.watch(stderr), func(event Event) {
		if event.WantsReceipts {
			taken.areWanted.Store(true)
		}
		if event.Window != nil {
			terminal.noteGranted(*event.Window)
		}
	})
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return end, err
}

// sendInput sends stdin as Events. It fails only if stdin does: a command may end
// without reading everything.
func sendInput(events *EventWriter, stdin io.Reader) error {
	if stdin != nil {
		sent, err := io.Copy(events.Stdout(), stdin)
		noInput := sent == 0 && errors.Is(err, syscall.EBADF) // as nohup leaves it
		if err != nil && !noInput && !errors.Is(err, errEventLost) {
			return fmt.Errorf("read input: %w", err)
		}
	}
	_ = events.End(End{})
	return nil
}
