package cli

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"sync"

	"golang.org/x/sys/unix"
	"golang.org/x/term"

	"tidewell/internal/app"
	"tidewell/internal/front/client"
)

// isInteractive is false for a job in the background, which would be stopped if it changed the terminal.
func isInteractive() bool {
	foreground, err := unix.IoctlGetUint32(unix.Stdin, unix.TIOCGPGRP)
	return err == nil && int(foreground) == unix.Getpgrp() && term.IsTerminal(unix.Stdout) && term.IsTerminal(unix.Stderr)
}

// lendTerminal describes the user's terminal, which passes every key on from when the node has agreed until giveBack is called.
func lendTerminal(ctx context.Context) (_ *client.Terminal, giveBack func(), _ error) {
	before, err := term.GetState(unix.Stdin)
	if err != nil {
		return nil, nil, fmt.Errorf("the input is no terminal, so leave out --terminal: %w", err)
	}
	ctx, cancel := context.WithCancel(ctx)
	signals, resized := make(chan os.Signal, 1), make(chan app.Window, 1)
	signal.Notify(signals, unix.SIGWINCH)
	var following sync.WaitGroup
	following.Go(func() {
		for ctx.Err() == nil {
			select {
			case <-signals:
				client.OfferWindow(resized, window())
			case <-ctx.Done():
			}
		}
	})
	lent := &client.Terminal{Kind: os.Getenv("TERM"), Window: window(), Resized: resized, Granted: func() { _, _ = term.MakeRaw(unix.Stdin) }}
	return lent, func() {
		signal.Stop(signals)
		cancel()
		following.Wait()
		_ = term.Restore(unix.Stdin, before)
	}, nil
}

// window is zero if the size is not known.
func window() app.Window {
	columns, rows, err := term.GetSize(unix.Stdin)
	if err != nil {
		return app.Window{}
	}
	return app.Window{Rows: uint16(rows), Columns: uint16(columns)}
}
