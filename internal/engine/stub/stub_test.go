package stub_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/damage/damagetest"
	"tidewell/internal/engine/stub"
	"tidewell/internal/engine/stub/stubtest"
)

const tenantUID = 61000

// shell runs a script as the main child and returns its output.
func shell(t *testing.T, init *stub.Init, script string) *os.File {
	t.Helper()
	output, writer, err := os.Pipe()
	require.NoError(t, err)
	defer writer.Close()
	t.Cleanup(func() { output.Close() })
	require.NoError(t, init.Spawn(stub.Command{
		Argv: []string{"/bin/sh", "-c", script}, Env: []string{"PATH=/usr/bin:/bin", "GREETING=hello"},
		Dir: "/usr", UID: tenantUID, Stdout: writer, Stderr: writer,
		Limits: map[int]unix.Rlimit{unix.RLIMIT_NOFILE: {Cur: 100, Max: 200}},
	}))
	return output
}

func TestSpawnRunsAnUnprivilegedChild(t *testing.T) {
	init := stubtest.Start(t, stub.Options{})
	output, err := io.ReadAll(shell(t, init,
		`echo $$ $(id -u) $(id -G) $PWD $GREETING $(ulimit -n) $(ls /proc/self/fd); echo slack $(cat /proc/self/timerslack_ns); cat /proc/self/status; exit 7`))
	require.NoError(t, err)
	for _, want := range []string{
		"2 61000 61000 /usr hello 100 0 1 2 3\n", "slack 50000\n", "NoNewPrivs:\t1",
		"CapPrm:\t0000000000000000", "SigBlk:\t0000000000000000", "SigIgn:\t0000000000000000",
	} {
		require.Contains(t, string(output), want)
	}
	<-init.Done()
	require.Equal(t, 7, init.ExitCode())
	require.ErrorIs(t, init.Run(&stub.Table{}), stub.ErrGone)
}

func TestSpawnNamesWhatFailed(t *testing.T) {
	for want, command := range map[string]stub.Command{
		"execute":        {Argv: []string{"/missing"}, UID: tenantUID},
		"enter /missing": {Argv: []string{"/bin/true"}, Dir: "/missing", UID: tenantUID},
	} {
		init := stubtest.Start(t, stub.Options{})
		err := init.Spawn(command)
		require.ErrorIs(t, err, unix.ENOENT)
		require.ErrorContains(t, err, want)
		<-init.Done()
	}
}

func TestSpawnTakesALargeEnvironment(t *testing.T) {
	init := stubtest.Start(t, stub.Options{})
	var env []string
	for i := range 8 {
		env = append(env, fmt.Sprintf("V%d=%s", i, strings.Repeat("x", 64<<10)))
	}
	require.NoError(t, init.Spawn(stub.Command{Argv: []string{"/bin/true"}, Env: env, UID: tenantUID}))
	<-init.Done()
	require.Zero(t, init.ExitCode())
}

func TestOrphansAreReapedAndSignalsReachTheMainChild(t *testing.T) {
	init := stubtest.Start(t, stub.Options{})
	output := shell(t, init, `orphan=$(true & echo $!); while test -e /proc/$orphan; do sleep 0.01; done; echo reaped; exec sleep 1000`)
	line, err := bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)
	require.Equal(t, "reaped\n", line)
	require.NoError(t, init.Signal(unix.SIGTERM))
	<-init.Done()
	require.Equal(t, 128+int(unix.SIGTERM), init.ExitCode())
}

func TestOnlyTablesPassTheFilter(t *testing.T) {
	init := stubtest.Start(t, stub.Options{Seccomp: []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_UNSHARE, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EDOM)},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}})
	table := &stub.Table{}
	table.Call(unix.SYS_UNSHARE, unix.CLONE_FS)
	require.NoError(t, init.Run(table))
	output, err := io.ReadAll(shell(t, init, `unshare true`))
	require.NoError(t, err)
	require.Contains(t, strings.ToLower(string(output)), unix.EDOM.Error())
}

func TestHoldKeepsADescriptorOpenUntilReleased(t *testing.T) {
	init := stubtest.Start(t, stub.Options{})
	var pipe [2]int
	require.NoError(t, unix.Pipe2(pipe[:], unix.O_NONBLOCK|unix.O_CLOEXEC))
	defer unix.Close(pipe[0])
	release, err := init.Hold(pipe[1])
	require.NoError(t, err)
	unix.Close(pipe[1])
	_, err = unix.Read(pipe[0], make([]byte, 1))
	require.ErrorIs(t, err, unix.EAGAIN)
	release()
	n, err := unix.Read(pipe[0], make([]byte, 1))
	require.NoError(t, err)
	require.Zero(t, n)
}

func TestTheNamespaceDiesWithTheNode(t *testing.T) {
	if os.Getenv("STUB_TEST_NODE") != "" {
		init := stubtest.Start(t, stub.Options{})
		require.NoError(t, init.Spawn(stub.Command{
			Argv: []string{"/bin/sh", "-c", "/bin/sleep 1000 & echo up; wait"}, UID: tenantUID, Stdout: os.Stdout,
		}))
		<-init.Done()
		return
	}
	output, writer, err := os.Pipe()
	require.NoError(t, err)
	defer output.Close()
	node := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	node.Env, node.Stdout = append(os.Environ(), "STUB_TEST_NODE=1"), writer
	require.NoError(t, node.Start())
	writer.Close()
	require.NoError(t, output.SetDeadline(time.Now().Add(30*time.Second)))
	line, err := bufio.NewReader(output).ReadString('\n')
	require.NoError(t, errors.Join(err, node.Process.Kill()))
	require.Equal(t, "up\n", line)
	require.Error(t, node.Wait())
	_, err = io.ReadAll(output) // ends when the last holder of the pipe is dead
	require.NoError(t, err)
}

func BenchmarkStart(b *testing.B) {
	for b.Loop() {
		init, err := stubtest.New(stub.Options{})
		require.NoError(b, err)
		b.StopTimer()
		init.Kill()
		<-init.Done()
		b.StartTimer()
	}
}

func TestAStartAtTheTopOfTheDescriptorTableFailsAsAShortage(t *testing.T) {
	stub.RenumberProgram(t, 900)
	damagetest.LeaveDescriptors(t, 20)
	_, err := stubtest.New(stub.Options{})
	require.ErrorIs(t, err, unix.EMFILE)
}
