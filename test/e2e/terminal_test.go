package e2e

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/test/harness"
)

// console is a user's terminal, with a verb running in it.
type console struct {
	t           *testing.T
	keys, verbs *os.File
	cmd         *exec.Cmd
	unread      string
}

func openConsole(t *testing.T, cmd *exec.Cmd) *console {
	master, err := unix.Open("/dev/ptmx", unix.O_RDWR|unix.O_NOCTTY|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	require.NoError(t, err)
	require.NoError(t, unix.IoctlSetPointerInt(master, unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetUint32(master, unix.TIOCGPTN)
	require.NoError(t, err)
	c := &console{t: t, keys: os.NewFile(uintptr(master), "keys"), cmd: cmd}
	c.verbs, err = os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0)
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = c.keys.Close(), c.verbs.Close() })
	c.resize(24, 80)
	cmd.Stdin, cmd.Stdout, cmd.Stderr, cmd.Env = c.verbs, c.verbs, c.verbs, append(cmd.Env, "TERM=vt100")
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Setctty: true}
	require.NoError(t, cmd.Start())
	return c
}

func (c *console) resize(rows, columns uint16) {
	require.NoError(c.t, unix.IoctlSetWinsize(int(c.verbs.Fd()), unix.TIOCSWINSZ, &unix.Winsize{Row: rows, Col: columns}))
}

// expect types the keys, and returns what is shown before the wanted text.
func (c *console) expect(keys, want string) (before string) {
	c.t.Helper()
	_, err := io.WriteString(c.keys, keys)
	require.NoError(c.t, err)
	require.NoError(c.t, c.keys.SetReadDeadline(time.Now().Add(harness.Patience)))
	for piece := make([]byte, 64<<10); !strings.Contains(c.unread, want); {
		n, err := c.keys.Read(piece)
		require.NoError(c.t, err, "no %q in %.2000q", want, c.unread)
		c.unread += string(piece[:n])
	}
	before, c.unread, _ = strings.Cut(c.unread, want)
	return before
}

func (c *console) requireEnds(status int) {
	c.t.Helper()
	_ = c.cmd.Wait()
	require.Equal(c.t, status, c.cmd.ProcessState.ExitCode())
	mode, err := unix.IoctlGetTermios(int(c.verbs.Fd()), unix.TCGETS)
	require.NoError(c.t, err)
	require.NotZero(c.t, mode.Lflag&unix.ICANON, "the terminal is left raw")
}

func TestACommandGetsTheUsersTerminal(t *testing.T) {
	t.Parallel()
	c, name := harness.Start(t, harness.Options{}), "console"
	c.Deploy(name, siteFolder(t, nil), "--node", c.Others(c.Live())[0].Name)

	shell := openConsole(t, c.Command("run", name, "env", "PS1=ready>", "sh"))
	shell.expect("", "ready>")
	shell.expect("echo $TERM $(stty size) >/dev/tty\r", "vt100 24 80\r\nready>")
	shell.expect(`python3 -c 'import signal as s; s.pthread_sigmask(0, [28]); print(6 * 7); s.sigwait([28])'; stty size`+"\r", "42\r\n")
	shell.resize(50, 132)
	shell.expect("", "50 132\r\nready>")
	shell.expect(`python3 -c 'print(6 * 7); input()'`+"\r", "42\r\n")
	shell.expect("\x03", "ready>")
	shell.expect(`python3 -c 'import fcntl, termios; fcntl.ioctl(0, termios.TIOCSETD, bytes(4))'`+"\r", "PermissionError")
	shell.expect("", "ready>")
	require.Equal(t, 50000, strings.Count(shell.expect("yes | head -50000; echo $((6 * 7)) >/dev/stdout; exit 7\r", "42\r\n"), "y\r\n"))
	shell.requireEnds(7)

	piped := openConsole(t, c.Command("run", "--no-terminal", name, "--", "sh", "-c", "test -t 0 -o -t 1 || echo pipes"))
	piped.expect("", "pipes")
	piped.requireEnds(0)
	require.Contains(t, c.Refused("run", "-t", name, "--", "true"), "no terminal")

	killed := openConsole(t, c.Command("run", name, "env", "PS1=ready>", "sh"))
	killed.expect("", "ready>")
	require.NoError(t, killed.cmd.Process.Signal(syscall.SIGTERM))
	killed.requireEnds(1)
	c.Eventually("the command has ended, and the app sleeps", func() bool { return c.Command("sleep", name).Run() == nil })
	require.Equal(t, "image", c.Get(c.Live(), name, "/").Wake())
}
