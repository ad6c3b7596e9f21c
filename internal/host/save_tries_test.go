package host

import (
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
)

func (s *testStack) imageFiles() (names []string) {
	for _, part := range app.Parts {
		entries, err := os.ReadDir(s.host.ImageDir(s.spec.ID, part))
		require.NoError(s.t, err)
		for _, entry := range entries {
			names = append(names, entry.Name())
		}
	}
	return names
}

func TestASaveThatIsNotSealedLeavesNoFiles(t *testing.T) {
	t.Parallel()
	s := helloStack(t, Options{})
	s.visit()
	s.sleep()
	before := s.imageFiles()
	for count := 2; count <= 3; count++ {
		require.Equal(t, visits{count, count, count}, s.visit())
		require.NoError(t, s.Freeze(s.context()))
		_, err := s.Save(s.context())
		require.NoError(t, err)
		require.NotEqual(t, before, s.imageFiles())
		s.Thaw()
		require.Equal(t, before, s.imageFiles())
	}
	s.sleep()
	require.Equal(t, visits{4, 4, 4}, s.visit())
}

const acceptOnASignal = `import signal, socket, time
server = socket.create_server(("127.0.0.1", 9000))
client = socket.create_connection(("127.0.0.1", 9000))
accepted = []
signal.signal(signal.SIGUSR1, lambda *_: accepted.append(server.accept()))
print("queued", flush=True)
while True: time.sleep(1000)`

// The app leaves a connection unaccepted for two tries, and the database's save makes the second last long.
func TestSlowTriesDoNotUseUpTheTimeThatAStackHasToSettle(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.spec.Release.Web = []string{"/bin/sh", "-c", `python3 -c "$0" & exec node server.js`, acceptOnASignal}
	s.restart()
	s.eval("1")
	eventually(t, "a connection waits", func() bool { return strings.Contains(s.logText(), "queued") })
	listener, slow := s.pids("create_server")[0], &s.running()[app.DB].output.lent
	require.NoError(t, s.Freeze(s.context()))

	slow.Lock()
	go func() {
		time.Sleep(500 * time.Millisecond)
		slow.Unlock()
		time.Sleep(settleStep / 2)
		slow.Lock()
		time.Sleep(settleLimit + time.Second)
		_ = syscall.Kill(listener, syscall.SIGUSR1)
		slow.Unlock()
	}()
	sealed, err := s.Save(s.context())
	require.NoError(t, err)
	require.True(t, sealed.Parts[app.Web].HasProcess(), sealed.Parts[app.Web].Note)
}

func TestAPatientSaveStopsNoPartForAPassingStateUntilItsGraceIsOver(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.spec.Release.Web = []string{"/bin/sh", "-c", `python3 -c "$0" & exec node server.js`, acceptOnASignal}
	s.restart()
	s.eval("kept.mark = 7")
	eventually(t, "a connection waits", func() bool { return strings.Contains(s.logText(), "queued") })
	save := func() (Sealed, error) {
		require.NoError(t, s.Freeze(s.context()))
		return s.Save(WithPatience(s.context()))
	}
	_, err := save()
	require.ErrorContains(t, err, "waits to be accepted")
	s.Thaw()
	require.Equal(t, "7", s.eval("kept.mark"))

	s.mu.Lock()
	s.unsettled, s.traffic.lastServed = s.unsettled.Add(-settleGrace), time.Time{}
	s.mu.Unlock()
	sealed, err := save()
	require.NoError(t, err)
	require.Contains(t, sealed.Parts[app.Web].Note, "clean stop")
}
