package host

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/app"
)

func TestServersSleepOnBesideAnAppThatHasNoConnectionToThem(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.eval("1")
	s.database().Close(t.Context())
	eventually(t, "the session has ended", func() bool { return len(s.pids("127.0.0.1(")) == 0 })
	before := s.sleep()
	s.eval("1")
	s.requireOrigins(FromImage, "", "")
	require.Equal(t, map[app.Part]int{app.Web: 1}, s.spent)
	after := s.sleep()
	require.NotEqual(t, before.Parts[app.Web], after.Parts[app.Web])
	require.Equal(t, before.Parts[app.DB], after.Parts[app.DB])
}

func TestServersWakeWithTheAppThatIsConnectedToThem(t *testing.T) {
	t.Parallel()
	s := helloStack(t, Options{})
	require.Equal(t, visits{1, 1, 1}, s.visit())
	for n := 2; n <= 6; n++ {
		s.spec.Likely = app.Parts[:n%4]
		s.sleep()
		require.NoError(t, s.Ensure(s.context(), app.Parts[n%3]))
		eventually(t, "all three run", func() bool { return len(s.running()) == 3 })

		require.Equal(t, visits{n, n, n}, s.visit())
		s.requireOrigins(FromImage, FromImage, FromImage)
		require.Equal(t, map[app.Part]int{app.Web: 1, app.DB: 1, app.Cache: 1}, s.spent)
		require.NotZero(t, s.Parts()[app.Web].BytesRead)
		require.NotEmpty(t, s.Parts()[app.DB].Phases)
	}
	require.NotContains(t, s.logText(), " connection:", "the app's pools noticed a sleep")
}

func TestThawAfterSave(t *testing.T) {
	t.Parallel()
	s := helloStack(t, Options{})
	s.visit()
	s.sleep()

	require.NoError(t, s.Freeze(s.context()))
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, s.Ensure(cancelled, app.DB), context.Canceled)
	require.Equal(t, app.Asleep, s.Parts()[app.DB].State, "nothing starts while frozen")
	s.Thaw()
	require.NoError(t, s.Ensure(s.context(), app.Web))
	require.NoError(t, s.Freeze(s.context()))
	require.Equal(t, app.Saving, s.Parts()[app.Web].State)
	_, err := s.Save(cancelled)
	require.ErrorIs(t, err, context.Canceled)
	s.Thaw()
	require.Equal(t, visits{2, 2, 2}, s.visit())

	require.NoError(t, s.Freeze(s.context()))
	_, err = s.Save(s.context())
	require.NoError(t, err)
	s.Thaw()
	require.Equal(t, visits{3, 3, 3}, s.visit())

	// The images of the dropped save are behind the parts, so a crash must not use them.
	s.crash(app.Cache)
	require.Equal(t, visits{4, 1, 4}, s.visit())
	s.sleep()
	require.Equal(t, visits{5, 2, 5}, s.visit())
}

func TestAnImageDoesNotRunUnlessSpent(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.eval(`kept.n = 7; setInterval(() => require("fs").appendFileSync("/data/ticks", "."), 1)`)
	s.spec.Likely = app.Parts
	s.sleep()
	ticks := func() []byte {
		text, _ := os.ReadFile(filepath.Join(s.volume[app.Web], "ticks"))
		return text
	}
	before := ticks()

	s.refusal = errors.New("no quorum")
	require.ErrorIs(t, s.Ensure(s.context(), app.Web), s.refusal)
	require.Equal(t, before, ticks())
	s.refusal = nil
	require.Equal(t, "7", s.eval("kept.n"))
}

func TestUnusableImagesBoot(t *testing.T) {
	t.Parallel()
	s := helloStack(t, Options{})
	s.visit()
	lose := func(parts ...app.Part) {
		s.seal()
		for _, part := range parts {
			require.NoError(t, os.RemoveAll(s.host.ImageDir(s.spec.ID, part)))
		}
		require.False(t, s.host.Has(s.spec.ID, s.spec.Sealed))
		s.restart()
	}

	lose(app.Web)
	require.Equal(t, visits{1, 2, 2}, s.visit())
	s.requireOrigins(FromBoot, FromImage, FromImage)
	require.Contains(t, s.Parts()[app.Web].Note, "its image was unusable")

	lose(app.Parts...)
	require.Equal(t, visits{1, 1, 3}, s.visit())
	s.requireOrigins(FromBoot, FromBoot, FromBoot)

	// No request meets the connections that the app's image had to them.
	lose(app.DB)
	require.Equal(t, visits{1, 2, 4}, s.visit())
	s.requireOrigins(FromBoot, FromBoot, FromImage)
	require.Contains(t, s.Parts()[app.Web].Note, "its connections to db were lost")
	lose(app.Cache)
	require.Equal(t, visits{1, 1, 5}, s.visit())
	s.requireOrigins(FromBoot, FromImage, FromBoot)

	s.seal()
	s.spec.Release.Version++
	s.restart()
	require.Equal(t, visits{1, 2, 6}, s.visit())
	s.requireOrigins(FromBoot, FromImage, FromImage)
}

func TestAnAppWithNoConnectionToAServerThatBootsKeepsItsMemory(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.eval("kept.n = 7")
	s.seal()
	require.NoError(t, os.RemoveAll(s.host.ImageDir(s.spec.ID, app.DB)))
	s.restart()
	require.NoError(t, s.Ensure(s.context(), app.DB))
	require.Equal(t, "7", s.eval("kept.n"))
}

// spoil gives a running part state that cannot be saved: more in /tmp than an image takes.
func (s *testStack) spoil(part app.Part) {
	scratch, err := s.running()[part].cell.OpenDir("/tmp")
	require.NoError(s.t, err)
	defer scratch.Close()
	file, err := scratch.OpenFile("big", os.O_WRONLY|os.O_CREATE, 0o600)
	require.NoError(s.t, err)
	defer file.Close()
	mebibyte := bytes.Repeat([]byte{1}, 1<<20)
	for range 130 {
		_, err := file.Write(mebibyte)
		require.NoError(s.t, err)
	}
	require.NoError(s.t, scratch.Chown("big", s.spec.ID.UID(), s.spec.ID.UID()))
}

func TestCleanStops(t *testing.T) {
	t.Parallel()
	s := helloStack(t, Options{})
	s.visit()

	s.spoil(app.Web)
	sealed := s.sleep()
	require.True(t, sealed.Parts[app.Web].Image.IsZero())
	require.Contains(t, s.Parts()[app.Web].Note, "clean stop")
	require.Equal(t, visits{1, 2, 2}, s.visit())
	s.requireOrigins(FromBoot, FromImage, FromImage)

	s.spoil(app.DB)
	s.spoil(app.Cache)
	sealed = s.sleep()
	require.True(t, sealed.Parts[app.Cache].DataOnly)
	require.Contains(t, s.logText(), "database system is shut down")
	require.Equal(t, visits{1, 3, 3}, s.visit())
	s.requireOrigins(FromBoot, FromBoot, FromBoot)

	// The stop's data serves one boot, also when the sleep is called off.
	s.spoil(app.Cache)
	require.NoError(t, s.Freeze(s.context()))
	_, err := s.Save(s.context())
	require.NoError(t, err)
	s.Thaw()
	require.Equal(t, visits{2, 4, 4}, s.visit())
	s.crash(app.Cache)
	require.ErrorIs(t, s.redis("GET", "visits").Err(), redis.Nil)
}

func TestTheAppStopsWithItsNeighboursAtHand(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.eval(`process.on("SIGTERM", () => require("net").connect(6379, "127.0.0.1").on("data", () => process.exit()).write("SET last words\r\n")); 0`)
	s.sleep()
	// A process without its main thread cannot even be frozen.
	child := s.eval(fmt.Sprintf(`require("child_process").spawn("perl", ["-Mthreads", "-e", "async { sleep }; syscall(%d, 0)"]).pid`, unix.SYS_EXIT))
	eventually(t, "its main thread has exited", func() bool {
		return strings.Contains(s.eval(`require("fs").readFileSync("/proc/`+child+`/status")`), "zombie")
	})
	sealed := s.sleep()
	require.Contains(t, sealed.Parts[app.Web].Note, "main thread")
	require.Equal(t, "words", s.redis("GET", "last").Val())
	s.requireOrigins("", "", FromImage)
}

func TestFilesInDataStayOpen(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.eval(`kept.fd = require("fs").openSync("/data/journal", "a"); require("fs").writeFileSync("/tmp/note", "kept")`)
	for _, word := range []string{"a", "b"} {
		s.sleep()
		s.eval(`require("fs").writeSync(kept.fd, "` + word + `"); console.log("wrote ` + word + `")`)
	}
	require.Equal(t, "ab kept", s.eval(`["/data/journal", "/tmp/note"].map((f) => require("fs").readFileSync(f)).join(" ")`))
	s.seal()
	require.Contains(t, s.logText(), "app: puppet listens\napp: wrote a\napp: wrote b\n")
}
