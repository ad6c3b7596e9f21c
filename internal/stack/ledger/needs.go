package ledger

import (
	"tidewell/internal/app"
	"tidewell/internal/engine/image"
	"tidewell/internal/store/group/core"
)

// Needs is all that a replica's state names, or may come to name by the records in its log.
// What deletes a stack's releases, images or libraries goes by this, and never by a Hint.
type Needs struct {
	Releases []app.Release
	Seals    []image.Sealed
}

// NeedsOf adds up a state and the records that follow it. It judges none, as they may not have committed.
func NeedsOf(state Hint, records []core.Record) (Needs, error) {
	needs := Needs{Releases: state.AllReleases(), Seals: []image.Sealed{state.Sealed}}
	for _, stored := range records {
		if stored.Index <= state.Applied {
			continue
		}
		switch record, err := Decode(stored.Data); {
		case err != nil:
			return Needs{}, err
		case record.Releases():
			needs.Releases = append(needs.Releases, record.Release)
		case record.Kind == KindSeal:
			needs.Seals = append(needs.Seals, record.Seal.Sealed)
		}
	}
	return needs, nil
}

// Images lists those of one part.
func (n Needs) Images(part app.Part) (images []image.Ref) {
	for _, sealed := range n.Seals {
		images = append(images, sealed.Parts[part].Images()...)
	}
	return images
}

// Bundles returns the set of the releases' files.
func (n Needs) Bundles() map[string]bool {
	bundles := map[string]bool{}
	for _, release := range n.Releases {
		bundles[release.Bundle] = true
	}
	return bundles
}
