package bench

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tidewell/internal/lab/machine"
	"tidewell/internal/lab/report"
)

// These keep a run's evidence under 2 MB, and a fifth of that when packed.
const (
	mostExplained    = 2000 // slow requests, besides the wakes
	mostLogLines     = 2000
	mostLogLineBytes = 400
)

// trace is all that the client knows of a request's way.
func (resp response) trace(waitMS float64) string {
	text := fmt.Sprintf("%.0f ms through %s, connected after %.0f", waitMS, resp.entry, milliseconds(resp.dialled))
	if resp.Response != nil {
		text += fmt.Sprintf(": %d %s %s", resp.StatusCode, resp.Header.Get("Tidewell-Wake"), strings.Join(resp.Header.Values("Server-Timing"), ", "))
	}
	return strings.TrimSpace(text)
}

// keepEvidence adds to the report what the machine did, and what its nodes logged, around each slow request. The worst come first.
func (r *run) keepEvidence(recorder *machine.Recorder) {
	var spans []report.Span
	for _, s := range slices.Concat(r.report.Slow(r.report.Headline), r.report.Slow("")) {
		s.Machine, spans = recorder.Describe(s.Span().From, s.Span().To), append(spans, s.Surroundings())
	}
	for i, s := range r.report.Slow("") {
		if i >= mostExplained && s.PhasesMS == nil {
			s.Machine, s.Traces, s.Detail = "", nil, ""
		}
	}
	if r.isFleetShare() {
		timeline := report.Timeline{Timeline: recorder.Timeline()}
		for _, n := range r.own.Nodes {
			timeline.Nodes = append(timeline.Nodes, n.Name)
		}
		r.report.Timelines = append(r.report.Timelines, timeline)
	}
	var lines []report.LogLine
	for _, dir := range r.local {
		log, _ := os.ReadFile(dir + ".log") // a node that someone else started may log elsewhere
		lines = append(lines, parseLog(filepath.Base(dir), log)...)
	}
	r.report.Logs = linesWithin(lines, append(spans, r.logged...))
}

// linesWithin fills the room span by span, and returns the lines in their order of time.
func linesWithin(lines []report.LogLine, spans []report.Span) (kept []report.LogLine) {
	slices.SortStableFunc(lines, func(a, b report.LogLine) int { return a.At.Compare(b.At) })
	taken := map[int]bool{}
	for _, span := range spans {
		i, _ := slices.BinarySearchFunc(lines, span.From, func(line report.LogLine, t time.Time) int { return line.At.Compare(t) })
		for ; i < len(lines) && span.Has(lines[i].At) && len(taken) < mostLogLines; i++ {
			taken[i] = true
		}
	}
	for _, i := range slices.Sorted(maps.Keys(taken)) {
		kept = append(kept, lines[i])
	}
	return kept
}

// parseLog gives a line that is not JSON, such as a panic's, the time of the one before.
func parseLog(node string, log []byte) (lines []report.LogLine) {
	var at time.Time
	for raw := range bytes.Lines(log) {
		var head struct {
			Time       time.Time
			Level, Msg string
		}
		var fields map[string]json.RawMessage
		text := string(bytes.TrimSpace(raw))
		if json.Unmarshal(raw, &head) == nil && json.Unmarshal(raw, &fields) == nil && !head.Time.IsZero() {
			at, text = head.Time, head.Msg
			for _, name := range slices.Sorted(maps.Keys(fields)) {
				if !slices.Contains([]string{"time", "level", "msg", "node"}, name) {
					text += " " + name + "=" + strings.Trim(string(fields[name]), `"`)
				}
			}
		}
		lines = append(lines, report.LogLine{At: at, Node: node, Level: head.Level, Text: fmt.Sprintf("%.*s", mostLogLineBytes, text)})
	}
	return lines
}
