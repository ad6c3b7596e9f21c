package capture

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/engine/stub"
	"tidewell/internal/engine/stub/stubtest"
)

func TestAPauseOfTheNodeDuringAQueryKillsNothing(t *testing.T) {
	t.Parallel()
	stdin, input, err := os.Pipe()
	require.NoError(t, err)
	defer stdin.Close()
	defer input.Close()
	output, stdout, err := os.Pipe()
	require.NoError(t, err)
	defer output.Close()
	init := stubtest.Start(t, stub.Options{})
	require.NoError(t, init.Spawn(stub.Command{Argv: []string{"/bin/cat"}, Dir: "/", UID: 65534, Stdin: stdin, Stdout: stdout, Stderr: stdout}))
	require.NoError(t, stdout.Close())
	requireEcho := func() {
		_, err := input.WriteString("x")
		require.NoError(t, err)
		_, err = output.Read(make([]byte, 1))
		require.NoError(t, err)
	}
	requireEcho()

	synctest.Test(t, func(t *testing.T) {
		frozen, err := Freeze(t.Context(), init, nil)
		require.NoError(t, err)
		defer frozen.Thaw()
		cat := frozen.processes[0]
		in := &injection{process: cat}
		require.NoError(t, eachMapping(cat.pid, func(m *mapping) error {
			if m.name == "[vdso]" {
				in.vdso = stub.Area{Start: m.Start, End: m.End}
			}
			return nil
		}))
		in.addThread(cat.innerID, func() {
			in.addStop(cat.innerID)
			in.table.Call(unix.SYS_POLL, 0, 0, 50) // so that the node has to wait for it
		})
		require.NoError(t, frozen.onTracer(func() error {
			return inject(init, []*injection{in}, func() { time.Sleep(2 * injectionTimeout) })
		}))
	})
	requireEcho()
}
