package app

import (
	"fmt"
	"io/fs"
)

// /tmp is memory, which every sleep saves and every wake loads.
const maxSeedBytes, maxSeedEntries = 1 << 20, 256

// SeedSize counts what an image has in /tmp.
type SeedSize struct {
	bytes   int64
	entries int
}

// Add counts one file, link or folder.
func (s *SeedSize) Add(info fs.FileInfo) {
	if s.entries++; info.Mode().IsRegular() {
		s.bytes += info.Size()
	}
}

// Check refuses more than a boot copies.
func (s SeedSize) Check() error {
	if s.bytes > maxSeedBytes || s.entries > maxSeedEntries {
		return fmt.Errorf("the image has over %d MiB or %d files in /tmp, which is too much to copy", maxSeedBytes>>20, maxSeedEntries)
	}
	return nil
}
