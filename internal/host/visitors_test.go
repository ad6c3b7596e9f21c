package host

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/format"
	"tidewell/internal/host/sandbox"
)

func TestVisitorsComeFromTheProxysAddressOnceTheAppTrustsIt(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	isOutdated := func() bool {
		needs := s.host.Needs(s.spec.ID, s.spec.Sealed, s.spec.Release)
		require.False(t, needs[app.DB].Outdated || needs[app.Cache].Outdated)
		return needs[app.Web].Outdated
	}
	requireCaller := func(want string, wantOutdated bool) {
		t.Helper()
		asleep := isOutdated()
		require.Equal(t, want, s.eval(`request.socket.remoteAddress.replace("::ffff:", "")`))
		awake := isOutdated()
		require.Equal(t, []bool{wantOutdated, wantOutdated}, []bool{asleep, awake})
	}
	proxy := sandbox.ProxyAddr.String()
	requireCaller(proxy, false)
	s.sleep()
	requireCaller(proxy, false)

	var err error
	s.spec.Sealed, err = format.Fit(s.seal(), format.Oldest)
	require.NoError(t, err)
	s.restart()
	requireCaller(proxy, false)

	s.Instance.running()[app.Web].predatesProxy = true // so its next image is as an earlier release's
	s.sleep()
	requireCaller("127.0.0.1", true)
	s.sleep()
	requireCaller("127.0.0.1", true)
	s.crash(app.Web)
	requireCaller(proxy, false)
}
