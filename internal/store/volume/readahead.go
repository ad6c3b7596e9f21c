package volume

// The kernel reads ahead only in the mount, by one request, and not at all for a program that gives it
// advice page by page, as a recovery does. So the mount finds runs of reads itself, and keeps the disk ahead of them.
const (
	nearBlocks      = 64 // requests overtake each other, and a scan may skip pages
	leastRunBlocks  = 64
	mostAheadBlocks = 1024
)

// readRun follows the reads of one file.
type readRun struct {
	end    uint64 // of the last read
	blocks uint64 // read since the last jump
	asked  uint64 // the end of what has been read ahead
}

// next notes a read, and returns the blocks to read ahead, if any.
func (r *readRun) next(first, end uint64) (from, to uint64) {
	if first > r.end+nearBlocks || end+nearBlocks < r.end {
		*r = readRun{}
	}
	r.end, r.blocks = end, r.blocks+end-first
	window := min(2*r.blocks, mostAheadBlocks)
	if r.blocks < leastRunBlocks || r.asked > end+window/2 {
		return 0, 0
	}
	from, r.asked = max(r.asked, end), end+window
	return from, r.asked
}

// readAhead asks the disk for blocks of an inode. Whoever reads them meets any error.
func (s *Store) readAhead(number, from, to uint64) {
	if file, pointers, err := s.locate(number, from, int(to-from)); err == nil && file != nil {
		file.ReadAhead(pointers)
	}
}
