package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/front/client"
	"tidewell/internal/front/upstream"
	"tidewell/internal/user/login"
)

const loginTime, acceptPause = time.Minute, 100 * time.Millisecond

type tunnelVerb struct {
	App  appArg   `embed:""`
	Part app.Part `arg:"" enum:"db,cache" help:"db or cache."`
	Port int      `help:"The port on 127.0.0.1 (default: any free one)."`
}

func (v *tunnelVerb) Run(ctx context.Context, api *client.Client) error {
	if _, err := api.Status(ctx, v.App.Name); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", v.Port))
	if err != nil {
		return fmt.Errorf("open the tunnel's port: %w", err)
	}
	defer listener.Close()
	password := cmp.Or(os.Getenv("TIDEWELL_TUNNEL_PASSWORD"), rand.Text()) // a flag would show in the list of processes
	if v.Part == app.DB {
		fmt.Printf("postgresql://%s@%s/%s\n", url.UserPassword(client.DatabaseName, password), listener.Addr(), client.DatabaseName)
	} else {
		fmt.Printf("redis://%s@%s\n", url.UserPassword("default", password), listener.Addr())
	}
	admit := func(caller net.Conn, inUse bool) (upstream.Stream, error) {
		_ = caller.SetDeadline(time.Now().Add(loginTime)) // a read tells if it is closed
		defer func() { _ = caller.SetDeadline(time.Time{}) }()
		if v.Part == app.DB {
			return login.Postgres(caller, password, inUse)
		}
		return login.Redis(caller, password)
	}
	go serveTunnel(ctx, listener, admit, func() (net.Conn, error) { return api.Dial(ctx, v.App.Name, v.Part) })
	<-ctx.Done()
	return nil
}

// admission returns a caller who may come in, as the server is to see it. inUse says that others are in.
type admission func(caller net.Conn, inUse bool) (upstream.Stream, error)

func admitAll(caller net.Conn, _ bool) (upstream.Stream, error) {
	return upstream.Stream{Conn: caller, Reader: caller}, nil
}

// serveTunnel joins each admitted connection to one from dial, until the listener is closed.
func serveTunnel(ctx context.Context, listener net.Listener, admit admission, dial func() (net.Conn, error)) {
	var admitted atomic.Int64
	for {
		local, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil { // strangers may have used the descriptors up
			time.Sleep(acceptPause)
			continue
		}
		go func() {
			defer local.Close()
			caller, err := admit(local, admitted.Load() > 0)
			if err != nil {
				return
			}
			admitted.Add(1)
			defer admitted.Add(-1)
			remote, err := dial()
			if err != nil {
				fmt.Fprintln(os.Stderr, "tidewell:", printable(err.Error()))
				return
			}
			upstream.SpliceSession(ctx, caller, upstream.Stream{Conn: remote, Reader: remote})
		}()
	}
}

// dataTool is a client program that reaches a part through a Unix socket.
type dataTool struct {
	part       app.Part
	program    string
	debianName string
	socketName string
	// args gives the arguments that point the program at the socket.
	args func(socket string) []string
}

// run runs the tool with a tunnel that only this user can reach.
func (t dataTool) run(ctx context.Context, api *client.Client, name string, userArgs []string) error {
	if _, err := exec.LookPath(t.program); err != nil {
		return fmt.Errorf("%s is not installed here: install %s, or use `tidewell tunnel` with another client", t.program, t.debianName)
	}
	// The first connection is made now, so that a refusal is ours to explain.
	first, err := api.Dial(ctx, name, t.part)
	if err != nil {
		return err
	}
	defer first.Close()
	spare := make(chan net.Conn, 1)
	spare <- first

	dir, err := os.MkdirTemp("", "tidewell")
	if err != nil {
		return fmt.Errorf("open the tunnel's socket: %w", err)
	}
	defer os.RemoveAll(dir)
	socket := filepath.Join(dir, t.socketName)
	listener, err := net.Listen("unix", socket)
	if err != nil {
		return fmt.Errorf("open the tunnel's socket: %w", err)
	}
	defer listener.Close()
	session := context.WithoutCancel(ctx) // Ctrl-C belongs to the tool: psql cancels its query
	go serveTunnel(session, listener, admitAll, func() (net.Conn, error) {
		select {
		case conn := <-spare:
			return conn, nil
		default:
			return api.Dial(session, name, t.part)
		}
	})
	cmd := exec.Command(t.program, append(t.args(socket), userArgs...)...)
	cmd.Env = slices.DeleteFunc(os.Environ(), func(variable string) bool { return strings.HasPrefix(variable, "PGHOSTADDR=") }) // it beats the socket
	return runInForeground(cmd)
}

func runInForeground(cmd *exec.Cmd) error {
	cmd.Stdin, cmd.Stdout, cmd.Stderr = os.Stdin, os.Stdout, os.Stderr
	terminate := make(chan os.Signal, 1)
	signal.Notify(terminate, syscall.SIGTERM)
	defer signal.Stop(terminate)
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("run %s: %w", cmd.Path, err)
	}
	go func() { _ = cmd.Process.Signal(<-terminate) }()
	err := cmd.Wait()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.Exited() {
		return exitStatus(exit.ExitCode())
	}
	return err
}
