package image

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
)

// tolerance says how untidy the layers may get before some are rewritten.
type tolerance struct {
	deadPerLive float64
	smallLayers int
}

var (
	tidy    = tolerance{deadPerLive: 0.10, smallLayers: 8}
	overdue = tolerance{deadPerLive: 1.5, smallLayers: 48}
)

const (
	smallLayerSlots = layerSlots / 4
	// slackSlots of dead blocks are not worth a rewrite, however small the image.
	slackSlots = 256
)

// victims picks the layers to rewrite in one step, given the live runs.
func (p *placement) victims(live []run, limit tolerance) map[uint16]bool {
	liveSlots := make([]int, len(p.layers))
	for _, r := range live {
		liveSlots[r.Layer] += int(r.Count)
	}
	var used, small []uint16
	var allLive, allDead int
	for i, n := range liveSlots {
		if n == 0 {
			continue
		}
		used = append(used, uint16(i))
		if n < smallLayerSlots {
			small = append(small, uint16(i))
		}
		allLive, allDead = allLive+n, allDead+int(p.layers[i].Slots)-n
	}
	chosen, moved := map[uint16]bool{}, 0
	choose := func(i uint16) {
		if !chosen[i] {
			chosen[i], moved, allDead = true, moved+liveSlots[i], allDead-(int(p.layers[i].Slots)-liveSlots[i])
		}
	}
	if len(small) > limit.smallLayers {
		slices.SortFunc(small, func(a, b uint16) int { return cmp.Compare(liveSlots[a], liveSlots[b]) })
		for _, i := range small[:len(small)-tidy.smallLayers/2] {
			if moved < layerSlots {
				choose(i)
			}
		}
	}
	share := func(i uint16) float64 { return float64(liveSlots[i]) / float64(p.layers[i].Slots) }
	slices.SortFunc(used, func(a, b uint16) int { return cmp.Compare(share(a), share(b)) })
	for _, i := range used {
		if moved < layerSlots && float64(allDead-slackSlots) > limit.deadPerLive*float64(allLive) {
			choose(i)
		}
	}
	return chosen
}

// carryOver places those blocks of the memories that img's layers have in out; live are their runs. It names the layers
// that they lie in, or copies them out of layers that are too untidy. out takes no more blocks afterwards.
func (img *Image) carryOver(out *output, memories []Memory, live []run, limit tolerance) error {
	if victims := img.placement.victims(live, limit); len(victims) > 0 {
		moved := img.blocksToMove(memories, victims)
		if err := img.eachRecord(out.ctx, moved, out.addRecord); err != nil {
			return err
		}
		all := make([]span, len(live))
		for i, r := range live {
			all[i] = span{r.ID, r.end()}
		}
		live, _ = img.placement.split(without(all, merge(moved)))
	}
	out.placement.adopt(&img.placement, live)
	return nil
}

// Compact gives back the space of replaced pages; ref stays valid. Call it in the
// background after Prune. It is cheap when there is nothing to gain, and yields to a wake.
func Compact(ctx context.Context, dir string, ref Ref, opts Options) (err error) {
	for again := !ref.IsZero(); again; {
		if again, err = compactStep(ctx, dir, ref, opts); err != nil {
			return fmt.Errorf("compact image: %w", err)
		}
	}
	return nil
}

func compactStep(ctx context.Context, dir string, ref Ref, opts Options) (again bool, err error) {
	img, err := Open(dir, ref, opts)
	if err != nil {
		return false, err
	}
	defer img.Close()
	live, _ := img.placement.split(img.liveBlocks())
	if len(img.placement.victims(live, tidy)) == 0 {
		return false, nil
	}
	out := newOutput(ctx, img.folder, opts)
	out.placement.hotPlacement = img.placement.hotPlacement
	committed := false
	defer func() { err = errors.Join(err, out.close(committed)) }()
	if err := img.carryOver(out, img.Memories, live, tidy); err != nil {
		return false, err
	}
	aside, err := out.writeManifest(img.encoded)
	if err != nil {
		return false, err
	}
	if err := out.sync(); err != nil || !img.folder.tryExclusive() {
		return false, err
	}
	if err := os.Rename(aside, img.folder.path(ref.Name+manifestSuffix)); err != nil {
		return false, err
	}
	committed = true
	if err := img.folder.Sync(); err != nil {
		return false, err
	}
	return true, img.folder.sweep(opts, func(string) bool { return true })
}
