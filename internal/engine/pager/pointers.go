package pager

import (
	"encoding/binary"
	"iter"
	"slices"
	"sync"
)

const (
	// fieldBytes is how far past a fault the fields of the same object are taken to reach.
	fieldBytes = 64
	// maxFollowed bounds the objects that one fault brings along.
	maxFollowed = 4
)

var objectBuffers = sync.Pool{New: func() any { return new([2 * pageSize]byte) }}

// fields yields those words at the start of an object that could be addresses. They are the tenant's data, and only ever choose which of its own pages come in.
func fields(object []byte) iter.Seq[uint64] {
	const lowest = 1 << 22
	return func(yield func(uint64) bool) {
		for content := object[:min(len(object), fieldBytes)]; len(content) >= 8; content = content[8:] {
			if word := binary.LittleEndian.Uint64(content); word >= lowest && word < userAddressTop && !yield(word) {
				return
			}
		}
	}
}

// followPointers installs the shelved pages that the object at the start of content refers to, and theirs
// in turn. That spares faults, and never waits for the disk.
func (s *space) followPointers(content []byte) {
	p, followed := s.pager, 0
	var room [4 * maxFollowed]uint64
	queue := slices.AppendSeq(room[:0], fields(content))
	buffer := objectBuffers.Get().(*[2 * pageSize]byte)
	defer objectBuffers.Put(buffer)
	for i := 0; i < len(queue) && followed < maxFollowed; i++ {
		address := queue[i] &^ 7 // the low bits may be a tag
		at := place{store: s.private, page: address / pageSize, limit: allPages}
		e, ok := at.wanted(address)
		if !ok {
			continue
		}
		content = appendShelved(buffer[:0], e, p.image.ShelvedAlready)
		if len(content) == 0 || s.install(nil, at.page, content) != nil { // then it faults
			continue
		}
		p.noteFault(at.store.usage, between(at.page, at.page+uint64(len(content)/pageSize)))
		queue, followed = slices.AppendSeq(queue, fields(content[address%pageSize:])), followed+1
	}
}
