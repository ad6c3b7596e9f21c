package image

import "unsafe"

// row is a type without pointers or padding, whose memory layout on x86-64 is its stored form.
type row interface {
	Extent | HotPage | layer | run | span | uint16 | uint64 | BlockID | hotFile | hotPlace
}

func tableBytes[Row row](rows []Row) []byte {
	var r Row
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(rows))), len(rows)*int(unsafe.Sizeof(r)))
}

// tableOf views b as rows, if it is a whole number of them.
func tableOf[Row row](b []byte) ([]Row, bool) {
	var r Row
	size := int(unsafe.Sizeof(r))
	if len(b) == 0 || len(b)%size != 0 {
		return nil, len(b) == 0
	}
	return unsafe.Slice((*Row)(unsafe.Pointer(&b[0])), len(b)/size), true
}

// stringOf is a view of b, and must not be kept.
func stringOf(b []byte) string { return unsafe.String(unsafe.SliceData(b), len(b)) }

// alignedBytes returns memory that direct I/O accepts.
func alignedBytes(size int) []byte {
	b := make([]byte, size+PageSize)
	skip := int(-uintptr(unsafe.Pointer(&b[0])) % PageSize)
	return b[skip : skip+size : skip+size]
}
