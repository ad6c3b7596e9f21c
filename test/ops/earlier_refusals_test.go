package ops

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/front/client"
	"tidewell/test/harness"
)

func TestWhatAnEarlierNodeCannotDoIsRefusedWithAdviceToUpgrade(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Nodes: 1, Binary: harness.BinaryAt(t, "193cba1")})
	api, days := c.API(c.Live()), app.DefaultHistory
	_, err := api.Mark(c.Context(), "shop", "now")
	require.ErrorContains(t, err, "upgrade it")
	_, err = api.Deploy(c.Context(), "shop", client.Change{History: &days}, io.Discard)
	require.ErrorContains(t, err, "upgrade it")
}

func TestNoEarlierHomeRestoresAnotherPointThanWasAskedFor(t *testing.T) {
	t.Parallel()
	c, _ := startArchiving(t, harness.Options{Binary: harness.BinaryAt(t, "62b2aab3")})
	awaitArchived(c, "shop")
	status, upgraded := c.Status("shop"), c.Others(c.Owner("shop"))[0]
	upgraded.Stop(c.Context())
	upgraded.Argv[0] = harness.Binary(t, false)
	c.Restart(upgraded)
	_, err := c.API(upgraded).Unarchive(c.Context(), "copy", client.Unarchive{ArchiveSource: client.ArchiveSource{App: "shop"}, ID: status.ID, Point: status.Archive.Point})
	require.ErrorContains(t, err, "upgraded first")
}
