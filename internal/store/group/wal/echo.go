package wal

// A frame is acknowledged before the header's mark covers it on disk. Damage to it would pass
// for a torn write, so it is stored twice in the same sync: in the log, and as an echo in a slot
// further up the file. Damage that reaches from a slot to its frame also hits the first
// frame. Slots come in pairs and take turns, as one is not free until the next sync has
// stored the mark. A frame that fits no slot waits for a second sync, of the mark, instead.
const (
	// The narrow slots share the header's page, which each sync writes anyway.
	narrowSlotsOffset = 2 * headerBytes
	narrowSlotBytes   = (wideSlotsOffset - narrowSlotsOffset) / 2
	// A wide slot holds a commit that spans three pages of PostgreSQL's log.
	wideSlotsOffset = 4096
	wideSlotBytes   = 28 << 10
)

// slots returns the pair in which the echo of a frame belongs, or nil if it fits none.
func (h header) slots(frameBytes int) []int64 {
	switch {
	case frameBytes <= narrowSlotBytes:
		return []int64{narrowSlotsOffset, narrowSlotsOffset + narrowSlotBytes}
	case frameBytes <= wideSlotBytes && h.version > 1:
		return []int64{wideSlotsOffset, wideSlotsOffset + wideSlotBytes}
	}
	return nil
}

// framesOffset returns where the first frame is.
func (h header) framesOffset() int64 {
	if h.version == 1 {
		return wideSlotsOffset
	}
	return firstFrameOffset
}

// store writes a frame and makes it durable, in such a way that its loss cannot go unseen.
func (l *Log) store(frame []byte) error {
	if err := l.file.write(frame, l.endBytes); err != nil {
		return err
	}
	l.endBytes += int64(len(frame))
	slots := l.header.slots(len(frame))
	if slots == nil {
		if err := l.sync(); err != nil {
			return err
		}
		return l.markDurably()
	}
	l.turn = 1 - l.turn
	if _, err := l.file.WriteAt(frame, slots[l.turn]); err != nil {
		return err
	}
	return l.sync()
}

// restoreEcho puts the next frame back in p.file from its echo, and reports whether there was one.
func (p *parsed) restoreEcho() bool {
	for _, offset := range append(p.header.slots(narrowSlotBytes), p.header.slots(wideSlotBytes)...) {
		if frame := p.frameAt(offset); frame != nil {
			p.file = append(p.file, make([]byte, max(0, int(p.endBytes)+len(frame)-len(p.file)))...)
			copy(p.file[p.endBytes:], frame)
			return true
		}
	}
	return false
}
