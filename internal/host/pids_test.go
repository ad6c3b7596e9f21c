package host

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProgramsThatRunSideBySideHaveDifferentPIDs(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	const ofChild = `require("child_process").execSync("echo $$").toString().trim()`
	server := s.eval("process.pid")
	s.sleep()
	require.Equal(t, server, s.eval("process.pid"))
	for range 10 {
		require.NotEqual(t, server, s.mustRun("printf $$"))
	}
	require.Len(t, s.eval(ofChild), len(server), "its children follow it")
	s.deploy(s.nextRelease("green"))
	require.NotEqual(t, server, s.eval("process.pid"))
}
