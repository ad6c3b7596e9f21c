package policy

import (
	"encoding/binary"
	"math"
	"slices"

	"tidewell/internal/engine/image"
)

// Treatment is what a wake does with a page of the hot file.
type Treatment uint8

// The treatments.
const (
	// Held pages are read but kept from the process, so that a fault without the disk shows whether they are used.
	Held Treatment = iota
	// Protected pages are installed, and show only whether they are written to.
	Protected
	// Unprotected pages are spared the fault of their first write, and stored anew by the next save.
	Unprotected
)

// TreatmentOf returns what the save has chosen for a page of its working set.
func TreatmentOf(h image.HotPage) Treatment {
	switch r := recordOf(h); {
	case !r.installed:
		return Held
	case r.writes > 1:
		return Unprotected
	}
	return Protected
}

const leastMisses, pagesPerMiss = 8, 512

// MissesForBehind returns after how many faults on the second half of the hot file a wake reads that half, which has so many pages.
// Many wakes answer one request and never need it, and a few such faults are chance.
func MissesForBehind(pages int) int {
	return max(leastMisses, pages/pagesPerMiss)
}

// IsBehind reports whether a page is in the second half of the hot file.
func IsBehind(m *image.Memory, page uint64) bool {
	i, listed := slices.BinarySearchFunc(m.Hot, image.HotPage{Page: page}, byPage)
	return listed && m.Hot[i].Later && m.Hot[i].ID != 0
}

// record is what the working set knows about a page. Its form in HotPage.Usage is
//
//	| proofs | installed | 0 | writes | chance, 16 bits | of noise |
//
// Earlier versions counted up to three proofs of use, and left the chance 0. They can still wake from this.
type record struct {
	chance    float64 // that the next wake touches it
	behind    bool    // it was last wanted after the first answer
	installed bool
	ofNoise   bool  // no visitor's wake has come since it was listed
	writes    uint8 // wakes in a row that wrote to it; more than 2 count as 2
}

var chanceByProofs = [...]float64{worthReading, 0.4, 0.9, 0.95}

func recordOf(h image.HotPage) record {
	r := record{chance: float64(binary.LittleEndian.Uint16(h.Usage[4:])) / math.MaxUint16, installed: h.Usage[1] > 0, writes: h.Usage[3], ofNoise: h.Usage[6] > 0}
	if r.behind = h.Later; r.chance == 0 {
		r.chance = chanceByProofs[min(int(h.Usage[0]), len(chanceByProofs)-1)] / float64(1+int(h.Usage[2]))
	}
	return r
}

func (r record) hotPage(page uint64, m *image.Memory) image.HotPage {
	h := image.HotPage{Page: page, Later: r.behind || r.chance < worthWaiting, Usage: [7]byte{0: 1, 3: r.writes}}
	if r.installed {
		h.Usage[1] = 1
	}
	if r.ofNoise {
		h.Usage[6] = 1
	}
	binary.LittleEndian.PutUint16(h.Usage[4:], uint16(math.Ceil(r.chance*math.MaxUint16)))
	if e, stored := m.At(page); stored && r.chance >= worthReading {
		h.ID = e.ID
	}
	return h
}
