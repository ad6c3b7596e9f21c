package volume

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"

	"github.com/moby/sys/reexec"
	"golang.org/x/sys/unix"
)

// storeMapped changes as much of a range as the file has, through a shared mapping, and calls msync. It takes
// another process: one that unmaps dirty pages of its own mount holds a lock that its server may need.
func storeMapped(fd int, offset int64, data []byte, msyncFlags int) error {
	copied, err := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return err
	}
	cmd := reexec.Command("store-mapped", fmt.Sprint(offset), fmt.Sprint(msyncFlags))
	cmd.SysProcAttr, cmd.Stdin, cmd.ExtraFiles = nil, bytes.NewReader(data), []*os.File{os.NewFile(uintptr(copied), "mapped")}
	return errors.Join(cmd.Run(), cmd.ExtraFiles[0].Close())
}

func init() {
	reexec.Register("store-mapped", func() {
		const fd = 3
		offset, _ := strconv.Atoi(os.Args[1])
		msyncFlags, _ := strconv.Atoi(os.Args[2])
		data, _ := io.ReadAll(os.Stdin)
		size, err := unix.Seek(fd, 0, io.SeekEnd)
		if err == nil && int(size) > offset {
			var memory []byte
			if memory, err = unix.Mmap(fd, 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED); err == nil {
				copy(memory[offset:], data)
				err = errors.Join(unix.Msync(memory, msyncFlags), unix.Munmap(memory))
			}
		}
		if err != nil {
			os.Exit(1)
		}
	})
}
