// Package capturetest boots a real program under a stub, and puts it to sleep and wakes it.
package capturetest

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/engine/capture"
	"tidewell/internal/engine/image"
	"tidewell/internal/engine/pager"
	"tidewell/internal/engine/stub"
	"tidewell/internal/engine/stub/stubtest"
)

// UID is the tenant that programs run as: nobody, since some want their user to have a name.
const UID = 65534

const answerTimeout = time.Minute

// Part is one program and its image folder. The program sees the machine's files
// and network, but has its own /tmp. Its standard input and output, and its TCP
// sockets, are kept open while it sleeps.
type Part struct {
	Init  *stub.Init     // nil while it sleeps
	Pager *pager.Pager   // nil unless it was restored
	Usage *capture.Usage // nil unless it was booted
	Dir   string
	Ref   image.Ref
	Draft *pager.Draft // for Save to build on; may be nil
	// MemoryBytes is the limit that saves and restores are told of. Nothing enforces it.
	MemoryBytes int64

	t       testing.TB
	input   *os.File
	output  *os.File
	lines   *bufio.Reader
	streams map[uint64]bool // inodes of the two pipes

	mu   sync.Mutex // guards kept
	kept []int
}

// Folder returns a folder that the tenant owns and can see, removed when the test ends.
func Folder(t testing.TB) string {
	t.Helper()
	dir, err := os.MkdirTemp("/var/tmp", "capturetest")
	require.NoError(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	require.NoError(t, os.Chown(dir, UID, UID))
	return dir
}

// Without returns a seccomp filter under which the system calls answer ENOSYS, as numbers out of range do in a sandbox.
func Without(calls ...uint32) []unix.SockFilter {
	const firstForeignCall = 0x40000000
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: unix.BPF_JMP | unix.BPF_JGE | unix.BPF_K, K: firstForeignCall, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(unix.ENOSYS)},
	}
	for _, call := range calls {
		filter = append(filter, unix.SockFilter{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: call, Jf: 1},
			unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(unix.ENOSYS)})
	}
	return append(filter, unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW})
}

// Boot starts a program in dir. Its standard error goes to its standard output.
// As in a sandbox it has no io_uring, which some builds of Node use if they can.
func Boot(t testing.TB, dir string, argv ...string) *Part {
	t.Helper()
	p := &Part{t: t, Dir: t.TempDir(), streams: map[uint64]bool{}}
	stdin, input, err := os.Pipe()
	require.NoError(t, err)
	defer stdin.Close()
	output, stdout, err := os.Pipe()
	require.NoError(t, err)
	defer stdout.Close()
	p.input, p.output, p.lines = input, output, bufio.NewReader(output)
	t.Cleanup(func() {
		input.Close()
		output.Close()
		p.dropKept()
	})
	for _, end := range []*os.File{stdin, stdout} {
		var stat unix.Stat_t
		require.NoError(t, unix.Fstat(int(end.Fd()), &stat))
		p.streams[stat.Ino] = true
	}
	p.Init = stubtest.Start(t, stub.Options{Seccomp: Without(unix.SYS_IO_URING_SETUP)})
	p.Usage = capture.NewUsage(p.Init, capture.UsageOptions{MayBeBroad: true})
	require.NoError(t, p.Init.Spawn(stub.Command{
		Argv: argv, Env: []string{"PATH=/usr/local/bin:/usr/bin:/bin", "HOME=/tmp"}, Dir: dir, UID: UID,
		Stdin: stdin, Stdout: stdout, Stderr: stdout,
	}))
	return p
}

// Send writes a line to the program's input.
func (p *Part) Send(line string) {
	p.t.Helper()
	_, err := fmt.Fprintln(p.input, line)
	require.NoError(p.t, err)
}

// Line returns the next line of the program's output.
func (p *Part) Line() string {
	p.t.Helper()
	require.NoError(p.t, p.output.SetReadDeadline(time.Now().Add(answerTimeout)))
	line, err := p.lines.ReadString('\n')
	require.NoError(p.t, err, "after %q", line)
	return strings.TrimSuffix(line, "\n")
}

// Ask is Send and then Line.
func (p *Part) Ask(line string) string {
	p.t.Helper()
	p.Send(line)
	return p.Line()
}

// Patiently returns a context in which a busy machine does not count against a freeze.
func (p *Part) Patiently() context.Context {
	return capture.WithFreezeTimer(p.t.Context(), WithCalmTimeout)
}

// Freeze stops the program.
func (p *Part) Freeze() *capture.Frozen {
	p.t.Helper()
	freeze := p.Usage.Freeze
	if p.Usage == nil {
		freeze = func(ctx context.Context) (*capture.Frozen, error) { return capture.Freeze(ctx, p.Init, p.Pager) }
	}
	frozen, err := freeze(p.Patiently())
	for began := time.Now(); errors.Is(err, capture.ErrInTransfer) && time.Since(began) < answerTimeout; { // as a node does
		frozen, err = freeze(p.Patiently())
	}
	require.NoError(p.t, err)
	return frozen
}

// Survey notes what the booted program has touched, and lets it run on.
func (p *Part) Survey(ctx context.Context) error {
	frozen := p.Freeze()
	defer frozen.Thaw()
	return frozen.Survey(ctx, capture.OfRequests)
}

// Save writes the frozen program's image, and on success sets Ref.
func (p *Part) Save(frozen *capture.Frozen) error {
	p.dropKept()
	ref, err := frozen.Save(p.t.Context(), capture.SaveOptions{Dir: p.Dir, External: p, MemoryBytes: p.MemoryBytes, Draft: p.Draft})
	if err == nil {
		p.Ref = ref
	}
	return err
}

// Kill ends the program, and waits until it is gone.
func (p *Part) Kill() {
	p.Init.Kill()
	<-p.Init.Done()
	if p.Pager != nil {
		p.Pager.Close()
	}
	p.Init, p.Pager, p.Usage = nil, nil, nil
}

// Sleep saves the program and ends it.
func (p *Part) Sleep() {
	p.t.Helper()
	require.NoError(p.t, p.Save(p.Freeze()))
	p.Kill()
	require.NoError(p.t, image.Prune(p.Dir, image.Options{}, p.Ref))
}

// RestoreOptions returns the options with which Wake restores the program.
func (p *Part) RestoreOptions() capture.RestoreOptions {
	return capture.RestoreOptions{Dir: p.Dir, Ref: p.Ref, UID: UID, External: p, MemoryBytes: p.MemoryBytes, CatchUpLimit: 200 * time.Millisecond}
}

// Restore rebuilds the program under the stub.
func (p *Part) Restore(init *stub.Init, opts capture.RestoreOptions) (*capture.Restored, error) {
	restored, err := capture.Restore(p.t.Context(), func() (*stub.Init, error) { return init, nil }, opts)
	if err == nil {
		p.Init, p.Pager = init, restored.Pager()
	}
	return restored, err
}

// Wake restores the program and lets it run.
func (p *Part) Wake() {
	p.t.Helper()
	p.WakeWith(p.RestoreOptions())
}

// WakeWith is Wake with other options.
func (p *Part) WakeWith(opts capture.RestoreOptions) *capture.Restored {
	p.t.Helper()
	restored, err := p.Restore(stubtest.Start(p.t, stub.Options{Seccomp: Without(unix.SYS_IO_URING_SETUP)}), opts)
	require.NoError(p.t, err)
	restored.Resume()
	p.dropKept()
	return restored
}

// Cycle is Sleep and then Wake.
func (p *Part) Cycle() {
	p.t.Helper()
	p.Sleep()
	p.Wake()
}

// Claim implements fdstate.Claimer.
func (p *Part) Claim(fd int) (token string, err error) {
	var stat unix.Stat_t
	if err := unix.Fstat(fd, &stat); err != nil {
		return "", err
	}
	protocol, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PROTOCOL) // 0 unless it is a socket
	if !p.streams[stat.Ino] && protocol != unix.IPPROTO_TCP {
		return "", nil
	}
	copied, err := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return "", err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.kept = append(p.kept, copied)
	return strconv.Itoa(copied), nil
}

// Supply implements fdstate.Supplier.
func (p *Part) Supply(token string) (fd int, err error) { return strconv.Atoi(token) }

func (p *Part) dropKept() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, fd := range p.kept {
		unix.Close(fd)
	}
	p.kept = nil
}
