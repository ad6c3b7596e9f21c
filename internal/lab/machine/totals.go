package machine

import (
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
	"golang.org/x/sys/unix"
)

const sectorBytes = 512

// Totals are what everybody on this machine has done since its boot. One that cannot be read is 0.
type Totals struct {
	Busy, Steal time.Duration // Steal is how long its processors have waited for the host's
	DiskBytes   int64         // read and written
}

// ReadTotals looks at the disk that holds dir.
func ReadTotals(dir string) (t Totals) {
	t.Busy, t.Steal, _ = processorTotals()
	var st unix.Stat_t
	if devices, err := blockdevice.NewDefaultFS(); err == nil && unix.Stat(dir, &st) == nil {
		disks, _ := devices.ProcDiskstats()
		for _, disk := range disks {
			if unix.Mkdev(disk.MajorNumber, disk.MinorNumber) == st.Dev {
				t.DiskBytes = int64(disk.ReadSectors+disk.WriteSectors) * sectorBytes
			}
		}
	}
	return t
}

// Minus returns how t has grown since before.
func (t Totals) Minus(before Totals) Totals {
	return Totals{t.Busy - before.Busy, t.Steal - before.Steal, t.DiskBytes - before.DiskBytes}
}

func processorTotals() (busy, steal time.Duration, err error) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0, err
	}
	stat, err := fs.Stat()
	cpu := stat.CPUTotal
	seconds := cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ
	return time.Duration(seconds * float64(time.Second)), time.Duration(cpu.Steal * float64(time.Second)), err
}
