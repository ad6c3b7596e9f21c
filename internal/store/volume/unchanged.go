package volume

import (
	"bytes"
	"slices"
)

// unchanged reports, for each block of a write, whether the Store holds those very bytes, and no batch changes them.
// Such a block need not go to the log. Most that a database's recovery writes are so, having been written before the crash.
func (f *fileSystem) unchanged(n *node, offset uint64, data []byte, states []blockState) []bool {
	same := make([]bool, len(states))
	// The first write after a sync may be a commit's, which must not wait for a read.
	if n.unsyncedWrites == 0 || offset%blockBytes != 0 || !slices.Contains(states, stored) {
		return same
	}
	first, count := offset/blockBytes, min(len(data)/blockBytes, len(states))
	file, pointers, err := f.store.locate(n.number, first, count)
	if err != nil {
		return same
	}
	block := func(of []byte, i int) []byte { return of[i*blockBytes:][:blockBytes] }
	for i := range pointers {
		_, inOverlay := n.pendingBlock(first + uint64(i))
		if same[i] = !inOverlay && pointers[i].Matches(block(data, i)); !same[i] {
			pointers[i].Slot = 0 // not to be read
		}
	}
	if !slices.Contains(same, true) {
		return same
	}
	// Equal checksums can be forged.
	held := make([]byte, count*blockBytes)
	_, err = file.Read(pointers, held)
	for i := range pointers {
		same[i] = same[i] && err == nil && bytes.Equal(block(held, i), block(data, i))
	}
	return same
}
