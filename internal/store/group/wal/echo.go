package wal

// Earlier releases acknowledged a frame before the header's mark covered it on disk, and stored a
// second copy of it, an echo, in a slot further up the file. A log that they left may need that copy.
const (
	narrowSlotsOffset = 2 * headerBytes
	narrowSlotBytes   = (wideSlotsOffset - narrowSlotsOffset) / 2
	wideSlotsOffset   = 4096
	wideSlotBytes     = 28 << 10
)

var slots = []int64{narrowSlotsOffset, narrowSlotsOffset + narrowSlotBytes, wideSlotsOffset, wideSlotsOffset + wideSlotBytes}

// framesOffset returns where the first frame is.
func (h header) framesOffset() int64 {
	if h.version == 1 {
		return wideSlotsOffset
	}
	return firstFrameOffset
}

// restoreEcho puts the next frame back in p.file from its echo, and reports whether there was one.
func (p *parsed) restoreEcho() bool {
	for _, offset := range slots {
		if frame := p.frameAt(offset); frame != nil && offset < p.header.framesOffset() {
			p.file = append(p.file, make([]byte, max(0, int(p.endBytes)+len(frame)-len(p.file)))...)
			copy(p.file[p.endBytes:], frame)
			return true
		}
	}
	return false
}
