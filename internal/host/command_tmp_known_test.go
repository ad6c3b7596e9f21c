package host

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/known"
)

func TestACommandSharesTheAppsTmp(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.eval(`require("fs").writeFileSync("/tmp/lock", "")`)
	listed := s.mustRun("ls /tmp")
	known.Bug(t, "commands-have-own-tmp", func(t known.T) { require.Contains(t, listed, "lock") })
}
