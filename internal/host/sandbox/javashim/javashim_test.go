package javashim

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFixedRateMakesUpForAnHourAndBeyondThatSkipsWholePeriods(t *testing.T) {
	agent := filepath.Join(t.TempDir(), "agent.so")
	require.NoError(t, os.WriteFile(agent, Agent(), 0o600))
	java := exec.CommandContext(t.Context(), "java", "-agentpath:"+agent, "-Xverify:all",
		"--add-opens=java.base/java.util.concurrent=ALL-UNNAMED", "testdata/Late.java", "3", "63", "93", "43207")
	java.Stderr = t.Output()
	dueIn, err := java.Output()
	require.NoError(t, err)
	require.Equal(t, []string{"7", "-53", "7", "3"}, strings.Fields(string(dueIn)))
}
