package bench

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/front/client"
	"tidewell/internal/lab/machine"
	"tidewell/internal/lab/reference"
	"tidewell/internal/lab/report"
)

func TestARefusedWakeKeepsItsTracesAndTheLogAroundIt(t *testing.T) {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Server-Timing", "held;dur=12")
		http.Error(w, "overloaded", http.StatusServiceUnavailable)
	}))
	defer node.Close()
	dir, addr := filepath.Join(t.TempDir(), "node0"), node.Listener.Addr().String()
	r := newRun(Config{}, &report.Report{Headline: "storm"}, io.Discard)
	r.cluster = &cluster{nodes: []client.Node{{HTTP: addr}}, local: []string{dir}}
	s := newStack("ref-a", spec{runtime: "node", size: reference.Size{HeapMB: 8, DBMB: 1, CacheMB: 1}}, "data")
	var recorder machine.Recorder
	go recorder.Run(t.Context(), filepath.Dir(dir))
	require.Eventually(t, func() bool { return recorder.Describe(time.Time{}, time.Now()) != "" }, time.Minute, settlePoll)

	due := time.Now()
	r.record("storm", s, r.wake(t.Context(), s, request{due: due}, pageLoad(s)...))
	line := func(after time.Duration, level, message string) string {
		return fmt.Sprintf(`{"time":%q,"level":%q,"msg":%q,"took":"2s"}`+"\n", due.Add(after).Format(time.RFC3339Nano), level, message)
	}
	log := line(-time.Minute, "WARN", "long before") + line(-time.Second, "WARN", "the disk stalled") + "not JSON\n" + line(time.Minute, "WARN", "long after")
	require.NoError(t, os.WriteFile(dir+".log", []byte(log), 0o600))
	answered := time.Now()
	require.Eventually(t, func() bool { return recorder.Describe(answered, time.Now()) != "" }, time.Minute, settlePoll)
	r.keepEvidence(&recorder)

	path := filepath.Join(t.TempDir(), "bench.json")
	require.NoError(t, r.report.Save(path))
	saved, err := report.Pool(path)
	require.NoError(t, err)
	traces := saved.Series[0].Samples[0].Traces
	require.Len(t, traces, pageLoadRequests)
	require.Regexp(t, "through "+addr+".*503.*held;dur=12", traces[0])
	require.Len(t, saved.Logs, 2)
	var out strings.Builder
	saved.Print(&out)
	require.Regexp(t, `refused: .*overloaded\n.*steal.*\n +-1000 ms node0 WARN the disk stalled took=2s\n.*not JSON\n\nstorm: 1 wakes.*\n$`, out.String())
}

func TestTheWorstRequestsLinesAreKeptFromALongLog(t *testing.T) {
	var lines []report.LogLine
	for second := range int64(3 * mostLogLines) {
		lines = append(lines, report.LogLine{At: time.Unix(second, 0)})
	}
	last := lines[len(lines)-1]
	kept := linesWithin(lines, []report.Span{{From: last.At, To: last.At}, {From: lines[0].At, To: last.At}})
	require.Len(t, kept, mostLogLines)
	require.Equal(t, last, kept[len(kept)-1])
}
