package codec

const (
	tagZero = iota
	tagSame
	tagNear
	tagLiteral
)

// These tables say what a code, tag<<8 | token, means.
var (
	// gathers and scatters are the PSHUFB operands that move a word's stored bytes to its start, and back.
	gathers, scatters [4 << 8][wordBytes]byte
	lengths           [4 << 8]uint8
	// partners has the offset of the word that they are XORed with. At 0 lies the word itself, still zero.
	partners [4 << 8]int16
)

func init() {
	const shuffleZero = 0x80
	for code := range lengths {
		tag, token := code>>8, code&0xff
		if tag == tagSame || tag == tagNear {
			partners[code] = int16(token*wordBytes - historyBytes)
		}
		stored := [4]int{tagZero: 0, tagSame: 0, tagNear: 0b11, tagLiteral: token}[tag]
		for i := range byte(wordBytes) {
			if scatters[code][i] = shuffleZero; stored>>i&1 != 0 {
				gathers[code][lengths[code]], scatters[code][i] = i, lengths[code]
				lengths[code]++
			}
		}
	}
}

// pack turns c.page into c.tags, and that many of c.tokens and c.bytes.
//
//go:noescape
func pack(c *Codec) (tokens, bytes int)

// unpack does the reverse, into a c.page of zeros. It returns how many of c.bytes it has used.
//
//go:noescape
func unpack(c *Codec) (bytes int)
