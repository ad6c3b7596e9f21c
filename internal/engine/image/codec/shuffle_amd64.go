package codec

// For each mask of a word, the PSHUFB operands that gather its bytes at the word's start, and that put them back.
var gathering, scattering [256][wordBytes]byte

func init() {
	const zero = 0x80
	for mask := range scattering {
		var kept byte
		for i := range byte(wordBytes) {
			if scattering[mask][i] = zero; mask>>i&1 != 0 {
				gathering[mask][kept], scattering[mask][i] = i, kept
				kept++
			}
		}
	}
}

// squeeze stores the bytes of plain XOR partner that are not zero, and a mask of them. It returns
// their number, and may write a word beyond them. size is a positive number of whole lines.
//
//go:noescape
func squeeze(left *byte, kept *uint64, plain, partner *byte, size int) int

// spread undoes squeeze word by word, so partner may trail plain. It may read a word beyond the bytes that it uses.
//
//go:noescape
func spread(plain *byte, kept *uint64, left, partner *byte, size int) int

// sampleEqual counts the bytes that a and b have in common in every fourth of 61 lines.
//
//go:noescape
func sampleEqual(a, b *byte) int
