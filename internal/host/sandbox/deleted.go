package sandbox

import (
	"strings"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
)

// DeletedBytes returns the room on a device of the files that have no name, and that the cell's processes have open or mapped.
func (c *Cell) DeletedBytes(device uint64) (total int64) {
	blocks := map[uint64]int64{}
	for member := range c.Members() {
		for _, links := range []string{"fd", "map_files"} {
			member.noteDeleted(links, device, blocks)
		}
	}
	for _, count := range blocks {
		total += count * 512
	}
	return total
}

func (m Member) noteDeleted(links string, device uint64, blocksByInode map[uint64]int64) {
	dir, err := m.root.Open(m.pid + "/" + links)
	if err != nil {
		return // it has ended
	}
	defer dir.Close()
	names, _ := dir.Readdirnames(-1)
	target := make([]byte, unix.PathMax)
	for _, name := range names {
		if n, err := unix.Readlinkat(int(dir.Fd()), name, target); err == nil && !strings.HasSuffix(string(target[:n]), proc.DeletedSuffix) {
			continue
		}
		var file unix.Statx_t
		err := unix.Statx(int(dir.Fd()), name, unix.AT_STATX_DONT_SYNC, unix.STATX_BASIC_STATS, &file)
		if err == nil && file.Nlink == 0 && unix.Mkdev(file.Dev_major, file.Dev_minor) == device {
			blocksByInode[file.Ino] = int64(file.Blocks)
		}
	}
}
