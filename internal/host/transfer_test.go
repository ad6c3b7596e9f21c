package host

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/known"
)

func TestAnAppThatStaysInATransferIsKeptAwakeAndThenStoppedCleanly(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.spec.Release.Web = []string{"/bin/sh", "-c", `python3 -c "$0" & exec node server.js`, "import os; os.write(os.pipe()[1], bytes(200000))"}
	s.restart()
	s.eval("1")
	eventually(t, "the write keeps it awake", func() bool { return strings.Contains(s.Busy(s.context()), "blocking write") })
	require.NoError(t, s.Freeze(s.context()))
	sealed, err := s.Save(s.context())
	require.NoError(t, err)
	known.Bug(t, "some-programs-get-no-image", func(t known.T) { require.True(t, sealed.Parts[app.Web].HasProcess()) })
	require.Regexp(t, "clean stop.*blocking write", sealed.Parts[app.Web].Note)
}
