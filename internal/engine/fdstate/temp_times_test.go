package fdstate_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/engine/capture/capturetest"
)

func TestTempFilesKeepTheirTimeOfAccess(t *testing.T) {
	const script = "touch -d @1000 /tmp/a; touch -a -d @2000 /tmp/a; echo ready; read line; stat -c '%X %Y' /tmp/a"
	p := capturetest.Boot(t, "/", "/bin/sh", "-c", script)
	require.Equal(t, "ready", p.Line())
	p.Sleep()
	p.Wake()
	require.Equal(t, "2000 1000", p.Ask("go"))
}
