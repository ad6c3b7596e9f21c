package host

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"golang.org/x/sys/unix"

	"tidewell/internal/host/sandbox"
)

// Check lists what this machine lacks for running stacks, or returns nil. It makes
// one sandbox to find out, and leaves cgroups alone.
func Check(opts Options) error {
	var programsErr error
	opts.Programs, programsErr = opts.Programs.Find()
	if programsErr == nil {
		programsErr = opts.Programs.CheckPostgres()
	}
	missing := errors.Join(checkKernel(), programsErr)
	if os.Geteuid() != 0 {
		return errors.Join(errors.New("not root: namespaces, ptrace and FUSE need it, so run this with sudo"), missing)
	}
	if missing != nil {
		return missing
	}
	if err := errors.Join(checkFUSE(), checkUserfaultfd(), checkSandbox(opts)); err != nil {
		return fmt.Errorf("%w (inside a container, it must be a privileged one)", err)
	}
	return nil
}

func checkKernel() error {
	var name unix.Utsname
	if err := unix.Uname(&name); err != nil {
		return err
	}
	return checkRelease(unix.ByteSliceToString(name.Release[:]))
}

func checkRelease(release string) error {
	var major, minor int
	if _, err := fmt.Sscanf(release, "%d.%d", &major, &minor); err != nil || major < 6 || (major == 6 && minor < 7) {
		return fmt.Errorf("the kernel is Linux %s: tracking changed pages needs 6.7 or later, so install a newer one", release)
	}
	return nil
}

func checkFUSE() error {
	device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	if err != nil {
		return fmt.Errorf("FUSE is not available, and volumes are served through it: run modprobe fuse: %w", err)
	}
	return device.Close()
}

func checkUserfaultfd() error {
	fd, _, errno := unix.Syscall(unix.SYS_USERFAULTFD, unix.O_CLOEXEC, 0, 0)
	if errno != 0 {
		return fmt.Errorf("userfaultfd is not available, and pages come back from an image through it: %w", errno)
	}
	return unix.Close(int(fd))
}

func checkSandbox(opts Options) error {
	opts.NoCgroups, opts.PoolSize, opts.Logger = true, -1, cmp.Or(opts.Logger, slog.Default())
	factory, err := newFactory(opts)
	if err != nil {
		return err
	}
	defer factory.Close()
	box, err := factory.Take()
	if err != nil {
		return err
	}
	defer box.Close()
	cell, err := box.Claim(sandbox.Tenant{UID: 1, User: "check"})
	if err == nil {
		cell.Close()
	}
	return err
}
