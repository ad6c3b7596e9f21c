package standby

import (
	"crypto/rand"
	"io"
	"log/slog"
	"os"
	"path/filepath"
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

func newPair(t *testing.T) (from, to *Copier) {
	var copiers []*Copier
	for _, peers := range peertest.New(t, 2) {
		dir := t.TempDir()
		copiers = append(copiers, New(Options{
			Peers: peers, Logger: slog.New(slog.DiscardHandler),
			ImageDir: func(_ app.ID, part app.Part) string { return filepath.Join(dir, string(part)) },
			Keep:     func(app.ID) (host.Sealed, bool) { return host.Sealed{}, true },
		}))
	}
	from, to = copiers[0], copiers[1]
	go to.Serve(t.Context())
	require.Eventually(t, func() bool {
		conn, err := from.Peers.Dial(t.Context(), 2, copyService)
		return err == nil && conn.Close() == nil
	}, time.Minute, time.Millisecond)
	return from, to
}

func TestAStacksImagesShareOneStream(t *testing.T) {
	from, to := newPair(t)
	sealed := host.Sealed{Parts: map[app.Part]host.SealedPart{}}
	require.NoError(t, from.Push(t.Context(), "shop", sealed, 2, func() {})) // opens the connection for calls
	for _, part := range app.Parts {
		ref, err := image.WriteStream(t.Context(), from.ImageDir("", part), io.LimitReader(rand.Reader, 1<<20), image.Options{})
		require.NoError(t, err)
		sealed.Parts[part] = host.SealedPart{Image: ref}
	}
	for range 2 { // the second time it has them all
		before := from.Peers.Stats().Handshakes
		require.NoError(t, from.Push(t.Context(), "shop", sealed, 2, func() {}))
		require.Equal(t, before+1, from.Peers.Stats().Handshakes)
	}
	for _, part := range app.Parts {
		require.NoError(t, image.ReadStream(t.Context(), to.ImageDir("", part), sealed.Parts[part].Image, io.Discard, image.Options{}))
	}
}

// A move and a shutdown can both send one image to the same node.
func TestCopiesOfOneImageAtOnceAllSucceed(t *testing.T) {
	from, to := newPair(t)
	ref, err := image.WriteStream(t.Context(), from.ImageDir("", app.Cache), io.LimitReader(rand.Reader, 8<<20), image.Options{})
	require.NoError(t, err)

	var pushes errgroup.Group
	for range 4 {
		pushes.Go(func() error {
			return from.Push(t.Context(), "shop", host.Sealed{Parts: map[app.Part]host.SealedPart{app.Cache: {Image: ref}}}, 2, func() {})
		})
	}
	require.NoError(t, pushes.Wait())
	require.NoError(t, image.ReadStream(t.Context(), to.ImageDir("", app.Cache), ref, io.Discard, image.Options{}))
}

// The node may take another copy, or run the stack and save it, while the clean-up after a copy is held up.
func TestALateCleanUpLeavesNewerImages(t *testing.T) {
	_, c := newPair(t)
	dir := c.ImageDir("shop", app.DB)
	var refs []image.Ref
	for age := range 3 {
		ref, err := image.WriteStream(t.Context(), dir, io.LimitReader(rand.Reader, 1<<16), image.Options{})
		require.NoError(t, err)
		written := time.Now().Add(time.Duration(age-3) * time.Second)
		require.NoError(t, os.Chtimes(filepath.Join(dir, ref.Name+".image"), written, written))
		refs = append(refs, ref)
	}
	for _, late := range []image.Ref{refs[1], refs[0]} {
		require.NoError(t, c.tidy(t.Context(), imageName{ID: "shop", Part: app.DB, Ref: late}))
		require.Equal(t, []bool{false, true, true}, []bool{image.Has(dir, refs[0]), image.Has(dir, refs[1]), image.Has(dir, refs[2])})
	}
}
