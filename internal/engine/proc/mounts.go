package proc

import (
	"io"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// Mounts returns the mounts that a process sees, by id.
func Mounts(pid int) (map[int]*mountinfo.Info, error) {
	mounts := map[int]*mountinfo.Info{}
	err := With(pid, "mountinfo", func(file io.Reader) error {
		list, err := mountinfo.GetMountsFromReader(file, nil)
		for _, m := range list {
			mounts[m.ID] = m
		}
		return err
	})
	return mounts, err
}

// CoverType is the kind of FUSE mount that package starttime lays over a file in /proc.
const CoverType = "tidewell-stat"

// IsCover reports whether m, which may be nil, is of that kind.
func IsCover(m *mountinfo.Info) bool { return m != nil && m.FSType == "fuse."+CoverType }

// IsFUSE reports whether m, which may be nil, is any other FUSE mount. The node may be
// the server of either, and so must not touch their files itself.
func IsFUSE(m *mountinfo.Info) bool {
	return m != nil && strings.HasPrefix(m.FSType, "fuse") && !IsCover(m)
}

// Device returns the device number that stat gives for a mount's files.
func Device(m *mountinfo.Info) uint64 { return unix.Mkdev(uint32(m.Major), uint32(m.Minor)) }

// FUSEDevices tells, by device number, which of the mounts are FUSE.
func FUSEDevices(mounts map[int]*mountinfo.Info) map[uint64]bool {
	devices := map[uint64]bool{}
	for _, m := range mounts {
		devices[Device(m)] = IsFUSE(m)
	}
	return devices
}

// UserDevice converts a device number from the kernel's own encoding, which
// fdinfo and socket diagnostics let out.
func UserDevice(kernel uint64) uint64 {
	return unix.Mkdev(uint32(kernel>>20), uint32(kernel&(1<<20-1)))
}
