package host

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"tidewell/internal/app"
	"tidewell/internal/engine/stub"
	"tidewell/internal/host/sandbox"
)

// Terminal asks for a command to get one in place of its pipes.
type Terminal struct {
	// Kind is the value of TERM, unless the app sets that.
	Kind    string
	Window  app.Window
	Resized <-chan app.Window
}

// run is runToEnd for a terminal, which has one output.
func (t *Terminal) run(ctx context.Context, cell *sandbox.Cell, cmd stub.Command, stdin io.Reader, stdout, _ io.Writer) (int, error) {
	own, tenants, err := openTerminal(cmd.UID)
	if err != nil {
		return 0, fmt.Errorf("make a terminal: %w", err)
	}
	defer own.Close()
	defer tenants.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	resize(own, t.Window)
	go t.followWindow(ctx, own)
	go func() { // not waited for, as in runToEnd
		const endOfFile = "\x04"
		if _, err := io.Copy(own, stdin); err == nil {
			_, _ = own.WriteString(endOfFile)
		}
	}()
	shown := make(chan struct{})
	go func() {
		defer close(shown)
		if _, err := io.Copy(stdout, own); errors.Is(err, os.ErrDeadlineExceeded) {
			_, _ = stdout.Write(takeUnshown(own))
		}
	}()
	cmd.Stdin, cmd.Stdout, cmd.Stderr, cmd.IsOnTerminal = tenants, tenants, tenants, true
	status, err := spawnAndWait(ctx, cell, cmd)
	_ = own.SetReadDeadline(time.Now()) // no end of file need come: see outputPipe.close
	<-shown
	return status, err
}

func (t *Terminal) followWindow(ctx context.Context, own *os.File) {
	for {
		select {
		case window := <-t.Resized:
			resize(own, window)
		case <-ctx.Done():
			return
		}
	}
}

// openTerminal makes one in a file system of its own, which is mounted nowhere. It so takes none of those that Linux reserves for the machine's users.
func openTerminal(uid int) (own, tenants *os.File, _ error) {
	config, err := unix.Fsopen("devpts", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return nil, nil, err
	}
	defer unix.Close(config)
	if err := errors.Join(unix.FsconfigSetString(config, "uid", strconv.Itoa(uid)), unix.FsconfigCreate(config)); err != nil {
		return nil, nil, err
	}
	dir, err := unix.Fsmount(config, unix.FSMOUNT_CLOEXEC, unix.MOUNT_ATTR_NOSUID|unix.MOUNT_ATTR_NOEXEC)
	if err != nil {
		return nil, nil, err
	}
	defer unix.Close(dir)
	const flags = unix.O_RDWR | unix.O_NOCTTY | unix.O_CLOEXEC
	master, err := unix.Openat(dir, "ptmx", flags|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, nil, err
	}
	slave := -1
	if err = unix.IoctlSetPointerInt(master, unix.TIOCSPTLCK, 0); err == nil {
		err = eraseWholeLetters(master)
	}
	if err == nil {
		slave, err = unix.Openat(dir, "0", flags, 0)
	}
	if err != nil {
		return nil, nil, errors.Join(err, unix.Close(master))
	}
	return os.NewFile(uintptr(master), "terminal"), os.NewFile(uintptr(slave), "terminal"), nil
}

// eraseWholeLetters tells the kernel's line editor that input is UTF-8.
func eraseWholeLetters(terminal int) error {
	modes, err := unix.IoctlGetTermios(terminal, unix.TCGETS)
	if err != nil {
		return err
	}
	modes.Iflag |= unix.IUTF8
	return unix.IoctlSetTermios(terminal, unix.TCSETS, modes)
}

func resize(own *os.File, window app.Window) {
	raw, _ := own.SyscallConn() // fails only for a nil file
	_ = raw.Control(func(fd uintptr) {
		_ = unix.IoctlSetWinsize(int(fd), unix.TIOCSWINSZ, &unix.Winsize{Row: window.Rows, Col: window.Columns})
	})
}

// takeUnshown is takeUnread for a terminal, which tells of only a part of what it holds.
func takeUnshown(own *os.File) []byte {
	const mostHeldBytes = 1 << 20
	held, size := make([]byte, mostHeldBytes), 0
	raw, _ := own.SyscallConn() // fails only for a nil file
	_ = raw.Control(func(fd uintptr) {
		for size < len(held) {
			n, err := unix.Read(int(fd), held[size:])
			if size += max(n, 0); n <= 0 && !errors.Is(err, unix.EINTR) {
				return
			}
		}
	})
	return held[:size]
}
