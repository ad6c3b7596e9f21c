package host

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/engine/image"
	"tidewell/internal/wait"
)

// phaseByContent is the naive twin of the transitions.
func phaseByContent(s partState) (phase, app.State) {
	switch {
	case s.process != nil && s.start != nil:
		return overtaken, app.Awake
	case s.process != nil:
		return running, app.Awake
	case s.start != nil && s.start.err != nil:
		return reserved, app.Waking
	case s.start != nil:
		return starting, app.Waking
	case s.sealed.Image.IsZero():
		return stopped, app.Stopped
	}
	return asleep, app.Asleep
}

func someImage(t *testing.T) SealedPart {
	ref, err := image.WriteStream(t.Context(), t.TempDir(), strings.NewReader("keys"), image.Options{})
	require.NoError(t, err)
	return SealedPart{Image: ref}
}

func TestAPartsPhaseSaysWhatItHasAfterAnyEvents(t *testing.T) {
	t.Parallel()
	imaged, attempt, seen := someImage(t), &start{}, map[phase]bool{}
	events := map[string]func(*partState){
		"begin": func(s *partState) {
			if s.isAtRest() {
				s.begin(attempt)
			}
		},
		"spend": func(s *partState) {
			if s.isAwaited() {
				s.spend("")
			}
		},
		"finish":     func(s *partState) { s.finish(attempt) },
		"serve":      func(s *partState) { s.finish(attempt); s.serve(&process{}) },
		"crash":      func(s *partState) { s.vacate(SealedPart{}) },
		"leave keys": func(s *partState) { s.vacate(imaged) },
		"reserve":    func(s *partState) { s.reserve() },
		"unreserve": func(s *partState) {
			if s.start != nil && s.start != attempt {
				s.finish(s.start)
			}
		},
	}
	visited := map[string]bool{}
	var explore func(s partState, path []string)
	explore = func(s partState, path []string) {
		want, shown := phaseByContent(s)
		require.Equal(t, want, s.phase, path)
		require.Equal(t, shown, s.shown(false), path)
		require.Equal(t, s.process != nil, s.shown(true) == app.Saving, path)
		key := fmt.Sprint(s.phase, s.start == attempt, s.sealed.Image.IsZero())
		if seen[s.phase] = true; visited[key] {
			return
		}
		visited[key] = true
		for name, event := range events {
			next := s
			event(&next)
			explore(next, append(path, name))
		}
	}
	explore(partState{}, nil)
	require.Len(t, seen, int(running)+1)
}

func TestAReservationOutlastsTheStartThatItHasReplaced(t *testing.T) {
	t.Parallel()
	var s partState
	attempt := &start{}
	s.begin(attempt)
	reservation := s.reserve()
	s.finish(attempt)
	require.False(t, s.isAtRest(), "a caller would begin the next start")
	require.False(t, wait.Closed(reservation.done))
	s.unreserve(reservation)
	require.True(t, s.isAtRest())
	require.True(t, wait.Closed(reservation.done))
}
