package image

import (
	"errors"
	"sort"
)

// layerIndex says where the records of a layer lie, which follow each other in the order of their slots.
type layerIndex struct {
	// sizes is the stored form. An entry below blockBytes is the size of one packed record.
	// Any other stands for entry-blockBytes+1 raw ones, so a heap that does not pack has few.
	sizes []uint16
	marks []cursor // at every markEvery entries; nil while the layer is being written
	bytes int
}

const markEvery = 32

// cursor is at the start of a record.
type cursor struct {
	offset      uint32
	slot, entry uint16
	passed      uint16 // raw records of that entry
}

// rawIndex is that of a layer from before they were packed.
func rawIndex(slots uint64) []uint16 { return []uint16{uint16(blockBytes + slots - 1)} }

func spanOfEntry(entry uint16) (slots, bytes int) {
	if entry < blockBytes {
		return 1, int(entry)
	}
	slots = int(entry) - blockBytes + 1
	return slots, slots * blockBytes
}

func newLayerIndex(sizes []uint16, slots uint64) (layerIndex, error) {
	x, slot := layerIndex{sizes: sizes, marks: make([]cursor, 0, len(sizes)/markEvery+1)}, 0
	for i, entry := range sizes {
		if i%markEvery == 0 {
			x.marks = append(x.marks, cursor{offset: uint32(x.bytes), slot: uint16(slot), entry: uint16(i)})
		}
		count, bytes := spanOfEntry(entry)
		slot, x.bytes = slot+count, x.bytes+bytes
	}
	if uint64(slot) != slots || slots > layerSlots {
		return layerIndex{}, errors.New("a layer's sizes do not match its blocks")
	}
	return x, nil
}

func (x *layerIndex) add(recordBytes int) {
	if last := len(x.sizes) - 1; recordBytes == blockBytes && last >= 0 && x.sizes[last] >= blockBytes {
		x.sizes[last]++
	} else {
		x.sizes = append(x.sizes, uint16(recordBytes))
	}
}

// seek takes a slot of the layer, or the one after its last.
func (x *layerIndex) seek(slot int) cursor {
	c := x.marks[sort.Search(len(x.marks), func(i int) bool { return int(x.marks[i].slot) > slot })-1]
	for left := slot - int(c.slot); left > 0; c.entry++ {
		count, bytes := spanOfEntry(x.sizes[c.entry])
		if count > left {
			c.offset, c.passed = c.offset+uint32(left*blockBytes), uint16(left)
			break
		}
		c.offset, left = c.offset+uint32(bytes), left-count
	}
	c.slot = uint16(slot)
	return c
}

// next returns where the cursor's record lies, and moves on.
func (x *layerIndex) next(c *cursor) (offset, size int) {
	entry := x.sizes[c.entry]
	offset, size = int(c.offset), min(int(entry), blockBytes)
	c.offset, c.slot, c.passed = c.offset+uint32(size), c.slot+1, c.passed+1
	if count, _ := spanOfEntry(entry); int(c.passed) == count {
		c.entry, c.passed = c.entry+1, 0
	}
	return offset, size
}

func (x *layerIndex) offsetOf(slot int) int { return int(x.seek(slot).offset) }

// placeOf returns where the record at a position lies in its layer.
func (p *placement) placeOf(at position) (offset, size int) {
	x := &p.indexes[at.layer()]
	c := x.seek(at.slot())
	return x.next(&c)
}

// DiskBytes estimates how much must be read for so many different pages.
func (img *Image) DiskBytes(pages int) int64 {
	slots, bytes := int64(len(img.placement.hotPlaces)), int64(0)
	for _, f := range img.placement.hotFiles {
		bytes += int64(f.Bytes)
	}
	for i, l := range img.placement.layers {
		slots, bytes = slots+int64(l.Slots), bytes+int64(img.placement.indexes[i].bytes)
	}
	return min(int64(pages), slots) * bytes / max(slots, 1)
}

// recordIn returns the record at an offset of what was read. It is short if the read was.
func recordIn(read []byte, offset, size int) []byte {
	return read[min(offset, len(read)):min(offset+size, len(read))]
}
