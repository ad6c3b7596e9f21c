package stub

import (
	"bytes"
	"sync"
	"unsafe"
)

//nolint:unused // declared for the assembler; only its bytes are used
func runner()

func runnerAddress() *byte

// Runner returns the machine code that interprets tables. Enter it at its first
// byte, with the address of the first entry in RBX.
var Runner = sync.OnceValue(func() []byte { return codeAt(runnerAddress()) })

// codeAt copies a function that was written in assembly for another address space, up to its end mark.
func codeAt(start *byte) []byte {
	endMark := bytes.Repeat([]byte{0x0f, 0x0b}, 4)
	for n := len(endMark); ; n++ {
		if code := unsafe.Slice(start, n); bytes.HasSuffix(code, endMark) {
			return bytes.Clone(code)
		}
	}
}
