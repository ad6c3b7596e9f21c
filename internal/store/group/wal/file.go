package wal

import "tidewell/internal/store/group/disk"

const (
	// Zeros are written ahead of the frames, because a sync that neither grows
	// the file nor fills a hole needs no commit of the file system's journal.
	minPaddingBytes = 8 << 10
	maxPaddingBytes = 1 << 20
	// A frame this large pays for its own journal commit, and padding would write it twice.
	bulkFrameBytes = 128 << 10
)

var zeros = make([]byte, maxPaddingBytes)

type file struct {
	disk.File
	sizeBytes int64
}

// write stores data, and pads the file if that made it grow.
func (f *file) write(data []byte, offset int64) error {
	if _, err := f.WriteAt(data, offset); err != nil {
		return err
	}
	end := offset + int64(len(data))
	if end <= f.sizeBytes {
		return nil
	}
	f.sizeBytes = end
	if offset > 0 && len(data) >= bulkFrameBytes {
		return nil
	}
	padding := min(max(offset-firstFrameOffset, minPaddingBytes), maxPaddingBytes-4096)
	padding += -(end + padding) & 4095
	f.sizeBytes += padding
	_, err := f.WriteAt(zeros[:padding], end)
	return err
}
