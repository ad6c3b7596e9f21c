package standby

import (
	"crypto/rand"
	"io"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tidewell/internal/app"
	"tidewell/internal/cluster/peer/peertest"
	"tidewell/internal/engine/image"
	"tidewell/internal/host"
)

func TestTheAppsImageIsCopiedLast(t *testing.T) {
	sealed := host.Sealed{Parts: map[app.Part]host.SealedPart{}}
	for _, part := range app.Parts {
		sealed.Parts[part] = host.SealedPart{Image: image.Ref{Name: string(part)}}
	}
	for range 20 { // a map's order differs each time
		var order []app.Part
		require.NoError(t, eachImage("shop", sealed, "copy", func(name imageName) error {
			order = append(order, name.Part)
			return nil
		}))
		require.ElementsMatch(t, app.Parts, order)
		require.Equal(t, app.Web, order[len(order)-1])
	}
}

// A move and a shutdown can both send one image to the same node.
func TestCopiesOfOneImageAtOnceAllSucceed(t *testing.T) {
	var copiers []*Copier
	for _, peers := range peertest.New(t, 2) {
		dir := t.TempDir()
		copiers = append(copiers, New(Options{
			Peers: peers, Logger: slog.New(slog.DiscardHandler),
			ImageDir: func(app.ID, app.Part) string { return dir },
			Keep:     func(app.ID) (host.Sealed, bool) { return host.Sealed{}, true },
		}))
	}
	from, to := copiers[0], copiers[1]
	go to.Serve(t.Context())
	require.Eventually(t, func() bool {
		conn, err := from.Peers.Dial(t.Context(), 2, copyService)
		return err == nil && conn.Close() == nil
	}, time.Minute, time.Millisecond)
	ref, err := image.WriteStream(t.Context(), from.ImageDir("", ""), io.LimitReader(rand.Reader, 8<<20), image.Options{})
	require.NoError(t, err)

	var pushes errgroup.Group
	for range 4 {
		pushes.Go(func() error {
			return from.Push(t.Context(), "shop", host.Sealed{Parts: map[app.Part]host.SealedPart{app.Cache: {Image: ref}}}, 2)
		})
	}
	require.NoError(t, pushes.Wait())
	require.NoError(t, image.ReadStream(t.Context(), to.ImageDir("", ""), ref, io.Discard, image.Options{}))
}
