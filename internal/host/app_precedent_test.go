package host

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/engine/image"
	"tidewell/internal/engine/pager"
)

const (
	// Each boot loads the same 128 MB.
	loadHeap  = `kept.heap = require("crypto").createCipheriv("aes-128-ctr", Buffer.alloc(16), Buffer.alloc(16)).update(Buffer.alloc(128 << 20)); 0`
	heapRoute = `Array.from({length: 1000}, (_, i) => kept.heap[i * 23 * 4096]).join()`
)

// sleptAfterItsRoute returns a stack whose image knows heapRoute, and the answer to that.
func sleptAfterItsRoute(t *testing.T) (*testStack, string) {
	s := pagedStack(t)
	s.eval(loadHeap)
	done := s.Attend("")
	answer := s.eval(heapRoute)
	done()
	s.sleep()
	return s, answer
}

func (s *testStack) stopToRenew() {
	s.eval("0")
	s.Instance.spec.Renewing = func() bool { return true }
	require.Equal(s.t, RenewalNote, s.seal().Parts[app.Web].Note)
}

func TestAFirstWakeKnowsTheRoutesOfTheBootBefore(t *testing.T) {
	t.Parallel()
	renew := func(s *testStack) {
		last := s.spec.Sealed.Parts[app.Web].Image
		s.stopToRenew()
		require.False(s.t, image.Listed(s.web.imageDir(), last))
		s.restart()
	}
	for name, boot := range map[string]func(*testStack){
		"a renewal": renew,
		"a deploy":  func(s *testStack) { s.deploy(s.nextRelease("blue")) },
		"a crash":   func(s *testStack) { s.eval("0"); s.crash(app.Web) },
		"two renewals with no visitor": func(s *testStack) {
			renew(s)
			s.eval(loadHeap)
			s.sleep()
			renew(s)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, answer := sleptAfterItsRoute(t)
			boot(s)
			require.Equal(t, "undefined", s.eval("typeof kept.heap"))
			s.eval(loadHeap)
			s.sleep()
			s.eval("0")
			before := s.faults(app.Web)
			require.Equal(t, answer, s.eval(heapRoute))
			require.Less(t, s.faults(app.Web)-before, int64(100))
		})
	}
}

func TestAPrecedentIsItsOwnAppsAloneAndGoesWithIt(t *testing.T) {
	t.Parallel()
	s, _ := sleptAfterItsRoute(t)
	s.stopToRenew()
	require.Len(t, s.host.precedents.left, 1)
	require.Nil(t, s.host.precedents.take(s.spec.ID+"2"))
	require.NoError(t, s.host.Remove(s.spec.ID))
	require.Empty(t, s.host.precedents.left)
}

func TestADamagedImageGivesNoPrecedentAndHoldsUpNoSleep(t *testing.T) {
	t.Parallel()
	s, _ := sleptAfterItsRoute(t)
	hotFiles, err := filepath.Glob(filepath.Join(s.web.imageDir(), "*.hot"))
	require.NoError(t, err)
	require.Len(t, hotFiles, 1)
	s.deploy(s.nextRelease("blue"))
	require.NoError(t, os.Truncate(hotFiles[0], 4096))
	require.Nil(t, pager.ReadPrecedent(s.context(), s.web.imageDir(), s.spec.Sealed.Parts[app.Web].Image, s.web.imageOptions()))
	s.eval("kept.note = 1")
	s.sleep()
	require.Equal(t, "1", s.eval("kept.note"))
}

func TestANodeKeepsOnlyTheLatestPrecedents(t *testing.T) {
	t.Parallel()
	var kept precedents
	id := func(i int) app.ID { return app.ID(fmt.Sprint("app", i)) }
	for i := range 3 * mostPrecedents {
		kept.put(id(i), &pager.Precedent{})
	}
	for i := range 3 * mostPrecedents {
		require.Equal(t, i >= 2*mostPrecedents, kept.take(id(i)) != nil)
	}
}
