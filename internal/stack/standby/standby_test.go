package standby

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"tidewell/internal/app"
	"tidewell/internal/damage/damagetest"
	"tidewell/internal/engine/image"
	"tidewell/internal/host"
	"tidewell/internal/peer"
	"tidewell/internal/peer/peertest"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/store/group/core"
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

// newCopiers returns those of nodes 1 to 3, which all hold the stack.
func newCopiers(t *testing.T, changes ...func(*Options)) (copiers []*Copier) {
	for _, peers := range peertest.New(t, 3) {
		dir := t.TempDir()
		opts := Options{
			Peers: peers, Logger: slog.New(slog.DiscardHandler),
			ImageDir: func(_ app.ID, part app.Part) string { return filepath.Join(dir, string(part)) },
			Takes:    func(app.ID) bool { return true },
			Needs:    func(app.ID) (ledger.Needs, error) { return ledger.Needs{}, nil },
			Replicas: func(app.ID) []peer.ID { return []peer.ID{1, 2, 3} },
		}
		for _, change := range changes {
			change(&opts)
		}
		copiers = append(copiers, New(opts))
	}
	for _, to := range copiers[1:] {
		go to.Serve(t.Context())
		require.Eventually(t, func() bool {
			conn, err := copiers[0].Peers.Dial(t.Context(), to.Peers.Self(), copyService)
			return err == nil && conn.Close() == nil
		}, time.Minute, time.Millisecond)
	}
	return copiers
}

func TestACopyMendsWhatItCanAndSkipsTheImageThatItCannot(t *testing.T) {
	copiers := newCopiers(t)
	from, sealed := copiers[0], host.Sealed{Parts: map[app.Part]host.SealedPart{}}
	for _, part := range []app.Part{app.Cache, app.DB} {
		dir := from.ImageDir("", part)
		ref, err := image.WriteStream(t.Context(), dir, io.LimitReader(rand.Reader, 1<<20), image.Options{})
		require.NoError(t, err)
		if sealed.Parts[part] = (host.SealedPart{Image: ref}); part == app.Cache {
			require.NoError(t, from.Push(t.Context(), "shop", sealed, 2))
		}
		layers, _ := filepath.Glob(filepath.Join(dir, "*.layer"))
		content, err := os.ReadFile(layers[0])
		require.NoError(t, err)
		content[len(content)/2]++
		require.NoError(t, os.WriteFile(layers[0], content, 0o600))
	}
	require.ErrorIs(t, from.Push(t.Context(), "shop", sealed, 3), image.ErrUnusable)
	require.NoError(t, image.ReadStream(t.Context(), copiers[2].ImageDir("", app.Cache), sealed.Parts[app.Cache].Image, io.Discard, image.Options{}))
}

func TestACompactionMendsWhatTheStandbyHas(t *testing.T) {
	home := newCopiers(t)[0]
	dir := home.ImageDir("", app.Cache)
	sealOf := func(ref image.Ref) host.Sealed {
		return host.Sealed{Parts: map[app.Part]host.SealedPart{app.Cache: {Image: ref}}}
	}
	first, err := image.WriteStream(t.Context(), dir, io.LimitReader(rand.Reader, 8<<20), image.Options{})
	require.NoError(t, err)
	require.NoError(t, home.Push(t.Context(), "shop", sealOf(first), 2))
	base, err := image.Open(dir, first, image.Options{})
	require.NoError(t, err)
	w, err := image.NewWriter(t.Context(), dir, base, image.Options{})
	require.NoError(t, err)
	var kept image.Memory
	kept.Add(0, base.Memories[0].Extents[0].ID, 1024) // half
	second, err := w.Commit(image.Content{Meta: []byte("meta"), Memories: []image.Memory{kept}})
	require.NoError(t, err)
	w.Close()
	base.Close()
	require.NoError(t, image.Prune(dir, image.Options{}, second))
	layers, _ := filepath.Glob(filepath.Join(dir, "*.layer"))
	for _, layer := range layers {
		info, err := os.Stat(layer)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(layer, make([]byte, info.Size()), 0o600))
	}

	require.NoError(t, home.Compact(t.Context(), "shop", sealOf(second)))
	_, err = image.ReadBlock(t.Context(), dir, second, kept.Extents[0].ID)
	require.NoError(t, err)
}

func TestTheTakerOfACopyIsToldThatItsImagesHaveChanged(t *testing.T) {
	changed := make(chan app.ID, 1)
	from := newCopiers(t, func(o *Options) { o.OnChanged = func(id app.ID) { changed <- id } })[0]
	ref, err := image.WriteStream(t.Context(), from.ImageDir("", app.Cache), io.LimitReader(rand.Reader, 1<<16), image.Options{})
	require.NoError(t, err)
	require.NoError(t, from.Push(t.Context(), "shop", host.Sealed{Parts: map[app.Part]host.SealedPart{app.Cache: {Image: ref}}}, 2))
	require.Eventually(t, func() bool { return len(changed) > 0 }, time.Minute, time.Millisecond)
	require.Equal(t, app.ID("shop"), <-changed)
}

// A move and a shutdown can both send one image to the same node.
func TestCopiesOfOneImageAtOnceAllSucceed(t *testing.T) {
	copiers := newCopiers(t)
	from, to := copiers[0], copiers[1]
	ref, err := image.WriteStream(t.Context(), from.ImageDir("", app.Cache), io.LimitReader(rand.Reader, 8<<20), image.Options{})
	require.NoError(t, err)

	var pushes errgroup.Group
	for range 4 {
		pushes.Go(func() error {
			return from.Push(t.Context(), "shop", host.Sealed{Parts: map[app.Part]host.SealedPart{app.Cache: {Image: ref}}}, 2)
		})
	}
	require.NoError(t, pushes.Wait())
	require.NoError(t, image.ReadStream(t.Context(), to.ImageDir("", app.Cache), ref, io.Discard, image.Options{}))
}

func TestALateCopySparesAnImageThatOnlyTheLogNames(t *testing.T) {
	to := newCopiers(t)[1]
	dir := to.ImageDir("", app.Cache)
	var outdated, late, newest image.Ref
	for _, ref := range []*image.Ref{&outdated, &late, &newest} {
		var err error
		*ref, err = image.WriteStream(t.Context(), dir, io.LimitReader(rand.Reader, 1<<16), image.Options{})
		require.NoError(t, err)
	}
	seal, err := ledger.Record{Kind: ledger.KindSeal, Seal: ledger.Seal{Sealed: host.Sealed{Parts: map[app.Part]host.SealedPart{app.Cache: {Image: newest}}}}}.Encode()
	require.NoError(t, err)
	to.Needs = func(app.ID) (ledger.Needs, error) {
		return ledger.NeedsOf(ledger.Hint{}, []core.Record{{Index: 9, Data: seal}})
	}
	require.NoError(t, to.tidyAfter(t.Context(), imageName{Part: app.Cache, Ref: late}))
	require.True(t, image.Has(dir, newest))
	require.False(t, image.Has(dir, outdated))
}

// A hand-over leaves an unusable image behind, and a new copy removes its manifest.
func TestAnImageThatCannotBeOpenedJustNowIsNotUnusable(t *testing.T) {
	dir := t.TempDir()
	ref, err := image.WriteStream(t.Context(), dir, io.LimitReader(rand.Reader, 1<<16), image.Options{})
	require.NoError(t, err)
	defer damagetest.LeaveDescriptors(t, 1)()
	err = image.ReadStream(t.Context(), dir, ref, io.Discard, image.Options{})
	require.ErrorIs(t, err, syscall.EMFILE)
	require.NotErrorIs(t, err, image.ErrUnusable)
}

func TestAReplicaThatHangsKeepsNoOthersBlockBack(t *testing.T) {
	nodes := peertest.New(t, 3)
	peer.Handle(nodes[1], blockCall, func(ctx context.Context, _ peer.ID, _ string) ([]byte, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	})
	peer.Handle(nodes[2], blockCall, func(context.Context, peer.ID, string) ([]byte, error) { return []byte("block"), nil })
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	block, err := AskOthers(ctx, nodes[0], []peer.ID{1, 2, 3}, blockCall, "")
	require.NoError(t, err)
	require.Equal(t, "block", string(block))
}

func TestABlockMayYetComeOnlyWhileAReplicaIsOutOfReach(t *testing.T) {
	copiers := newCopiers(t)
	fetch := func() error {
		_, err := copiers[0].FetchBlock(t.Context(), "shop", app.Web, image.Ref{}, 1, []peer.ID{1, 2, 3})
		require.Error(t, err)
		return err
	}
	require.NotErrorIs(t, fetch(), image.ErrUnanswered)
	copiers[2].Peers.Close()
	require.Eventually(t, func() bool { return errors.Is(fetch(), image.ErrUnanswered) }, time.Minute, time.Millisecond)
}
