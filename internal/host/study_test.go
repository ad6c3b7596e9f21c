package host

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
)

func TestAFirstWakeKnowsTheRequestsBeforeTheSleep(t *testing.T) {
	t.Parallel()
	const (
		fill  = `kept.heap = require("crypto").randomBytes(128 << 20); 0`
		route = `Array.from({length: 1000}, (_, i) => kept.heap[i * 23 * 4096]).join()`
		sweep = `require("crypto").createHash("md5").update(kept.heap).digest("hex")`
	)
	for name, idles := range map[string]bool{"at once": false, "after idle work": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := puppetStack(t, Options{})
			s.eval(fill)
			study := s.running()[app.Web].study
			var answer string
			eventually(t, "a survey is complete", func() bool { // one may time out on a busy machine
				done := s.Attend()
				answer = s.eval(route)
				done()
				if idles {
					eventually(t, "a survey has begun", func() bool { return !study.due.Load() })
					s.sleepMu.Lock()
					defer s.sleepMu.Unlock()
				}
				return !idles || !study.used.Load()
			})
			if idles {
				s.eval(sweep)
			}
			s.sleep()
			require.Equal(t, answer, s.eval(route))
			require.Less(t, s.Parts()[app.Web].Faults, int64(600))
		})
	}
}
