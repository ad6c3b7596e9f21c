package capture

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/engine/fdstate"
)

func TestHowMuchOfASleepCounts(t *testing.T) {
	const week = 7 * 24 * time.Hour
	for name, test := range map[string]struct {
		library, shim, thread string
		bootedEarlier         bool
		counted               time.Duration
	}{
		"any program":               {counted: week},
		"one of an earlier release": {bootedEarlier: true, counted: week},
		"a JVM":                     {library: "/app/jre/lib/server/libjvm.so", counted: time.Hour},
		"a JVM with the shim":       {library: "/app/jre/lib/server/libjvm.so", shim: "/shim.so", counted: week},
		"Puma":                      {thread: "puma stat pld", counted: week},
		"Puma with the former shim": {thread: "puma stat pld", bootedEarlier: true},
	} {
		saved := &tree{
			Files:       []mappedFile{{Path: test.library}, {Path: test.shim}},
			Processes:   []*process{{Areas: areas{{Backing: namedFile}, {Backing: namedFile, Source: 1}}, Threads: []*thread{{Name: test.thread}}}},
			Descriptors: &fdstate.State{SavedNanos: time.Now().Add(-week).UnixNano(), BootedToCountSleeps: !test.bootedEarlier},
		}
		require.Equal(t, test.counted, newAbsence(saved, false, "/shim.so").counted().Round(time.Minute), name)
	}
}
