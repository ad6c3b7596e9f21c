package member

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/known"
)

// Nothing is left of its machine but the key.
func TestAReinstalledSingleSeedFoundsNoSecondCluster(t *testing.T) {
	cfgs := configs(t, 3, 1)
	stop(t, start(t, cfgs...)...)
	require.NoError(t, os.RemoveAll(cfgs[0].Dir))
	_, err := tryStart(t, cfgs[0], patience)
	known.Bug(t, "wiped-seed-founds-again", func(t known.T) { require.Error(t, err) })
}
