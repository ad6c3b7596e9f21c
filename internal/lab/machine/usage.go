package machine

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Usage is what processes have used since they started, and what they hold now.
type Usage struct {
	CPU                     time.Duration
	ReadBytes, WrittenBytes int64 // from and to the disk
	HeapBytes               int64 // anonymous memory
	Descriptors, Threads    int64
}

// Minus returns how u has grown since before.
func (u Usage) Minus(before Usage) Usage {
	return Usage{
		CPU: u.CPU - before.CPU, ReadBytes: u.ReadBytes - before.ReadBytes, WrittenBytes: u.WrittenBytes - before.WrittenBytes,
		HeapBytes:   u.HeapBytes - before.HeapBytes,
		Descriptors: u.Descriptors - before.Descriptors, Threads: u.Threads - before.Threads,
	}
}

// Measure adds up the processes that still exist.
func Measure(pids ...int) (u Usage) {
	for _, pid := range pids {
		proc, err := procfs.NewProc(pid)
		if err != nil {
			continue
		}
		u.CPU += cpuTime(pid)
		io, _ := proc.IO()
		u.ReadBytes += int64(io.ReadBytes)
		u.WrittenBytes += int64(io.WriteBytes)
		status, _ := proc.NewStatus()
		u.HeapBytes += int64(status.RssAnon)
		descriptors, _ := proc.FileDescriptorsLen()
		u.Descriptors += int64(descriptors)
		stat, _ := proc.Stat()
		u.Threads += int64(stat.NumThreads)
	}
	return u
}

// cpuTime reads a process's CPU clock, which counts nanoseconds where /proc counts ticks.
func cpuTime(pid int) time.Duration {
	const schedulerClock = 2
	var cpu unix.Timespec
	_ = unix.ClockGettime(int32(^pid<<3|schedulerClock), &cpu) // one that is gone reads as 0
	return time.Duration(cpu.Nano())
}

// LoopbackBytes returns what all programs on this machine have sent to each other, or 0 if that is not known.
func LoopbackBytes() int64 {
	self, _ := procfs.Self()
	devices, _ := self.NetDev()
	return int64(devices["lo"].TxBytes)
}
