package host

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Java takes user.home from there, and not from HOME.
func TestThePasswordFileNamesTheAppsOwnHome(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	for home, want := range map[string]string{"/data/shop": "/data/shop", "/data/a:b": "/nonexistent"} {
		s.spec.Release.Env = map[string]string{"HOME": home}
		s.restart()
		require.Contains(t, s.eval(`require("os").userInfo().homedir`), want)
	}
}
