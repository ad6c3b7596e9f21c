package sharedlib

import (
	"bytes"
	"unsafe"
)

// codeAt returns a function's instructions, which end with two UD2.
func codeAt(start *byte) []byte {
	for n := 1; ; n++ {
		if code := unsafe.Slice(start, n); bytes.HasSuffix(code, []byte{0x0f, 0x0b, 0x0f, 0x0b}) {
			return code
		}
	}
}
