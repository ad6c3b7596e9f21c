package pager

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/bpf"
)

// The filter adds and compares in halves of 32 bits, so the ranges lie around a multiple of 4 GB.
func TestACallIsRefusedOnlyIfItsRangeReachesIntoASpan(t *testing.T) {
	const boundary = 7 << 32 / pageSize
	near := func() uint64 { return boundary - 8 + rand.Uint64N(16) + rand.Uint64N(2)<<20 }
	for range 5000 {
		a, b, start := near(), near(), near()
		spans := []pageRange{between(min(a, b), max(a, b)+1), onePage(near())}
		var program []bpf.Instruction
		for _, in := range append(refuseOverlap(0, 1, spans), allow) {
			program = append(program, bpf.RawInstruction{Op: in.Code, Jt: in.Jt, Jf: in.Jf, K: in.K}.Disassemble())
		}
		machine, err := bpf.NewVM(program)
		require.NoError(t, err)

		count, data := rand.Uint64N(16), make([]byte, argumentAt(6))
		for i, value := range []uint64{start * pageSize, count * pageSize} { // this machine reads words as a network sends them
			binary.BigEndian.PutUint32(data[argumentAt(uint32(i)):], uint32(value))
			binary.BigEndian.PutUint32(data[argumentAt(uint32(i))+highHalf:], uint32(value>>32))
		}
		verdict, err := machine.Run(data)
		require.NoError(t, err)
		reaches := slices.ContainsFunc(spans, func(span pageRange) bool {
			_, ok := span.intersect(between(start, start+max(count, 1)))
			return ok
		})
		require.Equal(t, reaches, verdict == int(refuse.K), "%d pages at %x, spans %x", count, start, spans)
	}
}
