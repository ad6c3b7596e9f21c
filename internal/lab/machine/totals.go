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
	Busy, Steal  time.Duration // Steal is how long its processors have waited for the host's
	IOWait       time.Duration // how long they have idled while a task waited for a disk
	DiskBytes    int64         // read and written
	DiskBusy     time.Duration
	NetworkBytes int64 // both ways, on the busiest interface besides the loopback
}

// ReadTotals looks at the disk that holds dir.
func ReadTotals(dir string) (t Totals) {
	t, _ = processorTotals()
	t.NetworkBytes = networkBytes()
	var st unix.Stat_t
	if devices, err := blockdevice.NewDefaultFS(); err == nil && unix.Stat(dir, &st) == nil {
		disks, _ := devices.ProcDiskstats()
		for _, disk := range disks {
			if unix.Mkdev(disk.MajorNumber, disk.MinorNumber) == st.Dev {
				t.DiskBytes = int64(disk.ReadSectors+disk.WriteSectors) * sectorBytes
				t.DiskBusy = time.Duration(disk.IOsTotalTicks) * time.Millisecond
			}
		}
	}
	return t
}

// Minus returns how t has grown since before.
func (t Totals) Minus(before Totals) Totals { return t.add(before, -1) }

// Plus returns the sum.
func (t Totals) Plus(other Totals) Totals { return t.add(other, 1) }

func (t Totals) add(o Totals, times int64) Totals {
	n := time.Duration(times)
	return Totals{t.Busy + n*o.Busy, t.Steal + n*o.Steal, t.IOWait + n*o.IOWait, t.DiskBytes + times*o.DiskBytes, t.DiskBusy + n*o.DiskBusy, t.NetworkBytes + times*o.NetworkBytes}
}

func processorTotals() (Totals, error) {
	stat, err := processorStat()
	return totalsOf(stat.CPUTotal), err
}

func processorStat() (procfs.Stat, error) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return procfs.Stat{}, err
	}
	return fs.Stat()
}

func totalsOf(cpu procfs.CPUStat) Totals {
	of := func(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }
	return Totals{Busy: of(cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ), Steal: of(cpu.Steal), IOWait: of(cpu.Iowait)}
}

// networkBytes adds no interfaces up, since a tunnel's bytes pass two.
func networkBytes() (most int64) {
	if fs, err := procfs.NewDefaultFS(); err == nil {
		interfaces, _ := fs.NetDev()
		for name, counts := range interfaces {
			if name != "lo" {
				most = max(most, int64(counts.RxBytes+counts.TxBytes))
			}
		}
	}
	return most
}
