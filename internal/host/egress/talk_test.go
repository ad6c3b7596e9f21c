package egress

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/known"
)

func TestWhatCountsAsAQuestion(t *testing.T) {
	// A step is at a second, and its bytes go out if positive.
	type step struct{ second, bytes int }
	for name, c := range map[string]struct {
		steps            []step
		at               int
		awaits, mayAwait bool
	}{
		"no answer":                      {[]step{{0, 300}}, 59, true, true},
		"no answer for a minute":         {[]step{{0, 300}}, 61, false, false},
		"a session ticket":               {[]step{{0, 300}, {0, -500}}, 30, false, true},
		"a ping during the wait":         {[]step{{0, 300}, {10, -2}, {10, 6}}, 30, false, true},
		"an answer after a while":        {[]step{{0, 300}, {0, -500}, {10, -900}}, 30, false, false},
		"a long question":                {[]step{{0, 300}, {1, 300}, {2, 300}}, 61, true, true},
		"the server's ping and its pong": {[]step{{0, -24}, {0, 28}}, 30, false, false},
		"the app's ping and its pong":    {[]step{{0, 39}, {0, -39}}, 30, false, false},
		"a question after a pong":        {[]step{{0, -4}, {0, 4}, {62, 8}}, 70, true, true},
		"a question after a last word":   {[]step{{0, 13}, {62, 300}}, 70, false, true},
		"keepalives without answers":     {[]step{{0, 8}, {30, 8}, {60, 8}}, 70, false, true},
		"a long poll":                    {[]step{{0, 30}, {50, -5}, {50, 30}}, 100, true, true},
	} {
		var heard talk
		began := time.Now()
		at := func(second int) time.Time { return began.Add(time.Duration(second) * time.Second) }
		for _, s := range c.steps {
			if s.bytes > 0 {
				heard.send(at(s.second), s.bytes)
			} else {
				heard.receive(at(s.second), -s.bytes)
			}
		}
		require.Equal(t, [2]bool{c.awaits, c.mayAwait}, [2]bool{heard.awaits(at(c.at)), heard.mayAwait(at(c.at))}, name)
	}
}

func TestAQuestionIsAwaitedForMinutes(t *testing.T) {
	var heard talk
	asked := time.Now()
	heard.send(asked, 300)
	known.Bug(t, "slow-outbound-call-is-reset", func(t known.T) { require.True(t, heard.awaits(asked.Add(5*time.Minute))) })
}
