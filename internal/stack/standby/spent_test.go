package standby

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/engine/image"
	"tidewell/internal/host"
	"tidewell/internal/peer"
	"tidewell/internal/stack/ledger"
)

func TestAFormerHolderDropsOnlyImagesThatCanNeverRun(t *testing.T) {
	sealOf := func(ref image.Ref) ledger.State {
		return ledger.State{Epoch: 7, Sealed: host.Sealed{Parts: map[app.Part]host.SealedPart{app.Cache: {Image: ref}}}}
	}
	for name, c := range map[string]struct {
		standby         peer.ID
		isOpen, isLater bool
		newHome         peer.ID
		failure         error
		drops           bool
	}{
		"the stack sleeps on":          {standby: 2, drops: true},
		"it has slept again since":     {standby: 2, isLater: true, drops: true},
		"it runs, and may send drafts": {standby: 2, isOpen: true},
		"it has another home":          {standby: 2, newHome: 2},
		"no quorum answers":            {standby: 2, failure: errors.New("no quorum")},
		"it is the standby":            {standby: 3},
		"there is no standby":          {},
	} {
		t.Run(name, func(t *testing.T) {
			copiers := newCopiers(t)
			dir := copiers[2].ImageDir("", app.Cache)
			write := func() image.Ref {
				ref, err := image.WriteStream(t.Context(), dir, io.LimitReader(rand.Reader, 1<<16), image.Options{})
				require.NoError(t, err)
				return ref
			}
			spent, named := write(), write()
			sealed, kept := sealOf(named), []image.Ref{named}
			if c.isLater {
				sealed = sealOf(image.Ref{Name: "earlier"})
			}
			k := Keeper{notes: map[app.ID]notes{"shop": {standby: standbyCopy{node: c.standby, epoch: 7}}}, KeeperOptions: KeeperOptions{
				Copies:        copiers[0],
				OtherReplicas: func(app.ID) []peer.ID { return []peer.ID{2, 3} },
				Peek:          func(app.ID) (ledger.Hint, error) { return ledger.Hint{State: ledger.State{Owner: c.newHome}}, nil },
				Confirmed: func(context.Context, app.ID) (ledger.State, error) {
					kept = append(kept, write()) // of an epoch that begins just after the answer
					state := sealOf(named)
					state.Open = c.isOpen
					return state, c.failure
				},
			}}
			k.seeToOthers(t.Context(), "shop", sealed)
			require.Equal(t, !c.drops, image.Has(dir, spent))
			for _, ref := range kept {
				require.NoError(t, image.ReadStream(t.Context(), dir, ref, io.Discard, image.Options{}))
			}
		})
	}
}
