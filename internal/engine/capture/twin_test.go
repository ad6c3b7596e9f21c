package capture_test

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/engine/capture/capturetest"
)

// Each program is run twice and given the same lines. Before each line, one twin goes through what a node may do to it.
func TestAProgramSeesWhatItsWakefulTwinSees(t *testing.T) {
	t.Parallel()
	calls := compile(t, "calls")
	steps := func(n int) []string { return slices.Repeat([]string{""}, n) }
	source := func(name string) string {
		text, err := os.ReadFile("testdata/twins/" + name)
		require.NoError(t, err)
		return string(text)
	}
	type program struct{ argv, lines []string }
	programs := map[string]program{
		"python":           {[]string{"/usr/bin/python3", "-uc", source("worker.py")}, steps(6)},
		"node":             {[]string{"/usr/bin/env", "node", "-e", source("watcher.js")}, steps(6)},
		"shell":            {[]string{"/bin/bash", "-c", source("pipeline.sh")}, steps(6)},
		"one-shot timers":  {[]string{calls, "one_shots"}, steps(5)},
		"stopped timers":   {[]string{calls, "stopped_timers"}, steps(2)},
		"inheriting mutex": {[]string{calls, "inheriting_mutex"}, append(steps(4), "unlock")},
	}
	for name, p := range programs {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			wakeful, sleeper := bootReady(t, p.argv...), bootReady(t, p.argv...)
			for i, line := range p.lines {
				want := wakeful.Ask(line)
				interrupt(t, sleeper, i)
				require.Equal(t, want, sleeper.Ask(line), "line %d", i)
			}
		})
	}
}

// interrupt takes turns at a survey, a sleep, a sleep that is called off, and two sleeps.
func interrupt(t *testing.T, part *capturetest.Part, turn int) {
	if part.Usage != nil {
		require.NoError(t, part.Survey(t.Context()))
	}
	if turn%3 == 2 {
		frozen := part.Freeze()
		require.NoError(t, part.Save(frozen))
		frozen.Thaw()
	}
	for range 1 + turn%2 {
		part.Cycle()
	}
}
