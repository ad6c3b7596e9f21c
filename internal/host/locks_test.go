package host

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALockHoldsWithinAStackAcrossAnUpdate(t *testing.T) {
	t.Parallel()
	shared := sharedFolder(t)
	replaceFile(t, shared+"/held", "old")
	replaceFile(t, shared+"/lock", "")
	s := newStack(t, newHost(t, Options{SharedDirs: []string{shared}}), puppetCopy(t)).withDatabase()
	s.eval(`require("fs").openSync("` + shared + `/held")`)
	require.Empty(t, s.hold("flock "+shared+"/lock sh -c 'echo; sleep 1000'"))
	isLocked := func() bool {
		status, _ := s.run("flock -n -E 7 " + shared + "/lock sleep 0")
		return status == 7
	}
	require.True(t, isLocked())
	replaceFile(t, shared+"/held", "new")
	stillLocked := isLocked()
	require.True(t, stillLocked)
	require.Equal(t, "new", s.mustRun("cat "+shared+"/held"))
}
