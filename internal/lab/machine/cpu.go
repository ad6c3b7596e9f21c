package machine

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"tidewell/internal/host/sandbox"
	"tidewell/internal/wait"
)

// Meter counts the processor time of all that this process starts, be it alive or long gone.
type Meter struct{ cgroup }

// NewMeter counts the processes that are started from now on. Under cgroup v2 it counts
// the whole of this process's group, so run it under `systemd-run --scope`.
func NewMeter() (*Meter, error) {
	g, err := ownCgroup("cpuacct")
	if err == nil && g.v1 {
		if err = g.descend(); err == nil {
			err = enter(g.dir)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("count processor time with a cgroup: %w", err)
	}
	return &Meter{g}, nil
}

// Read returns the time so far, without this process's own.
func (m *Meter) Read() (time.Duration, error) {
	file, format, unit := "cpu.stat", "usage_usec %d", time.Microsecond
	if m.v1 {
		file, format, unit = "cpuacct.usage", "%d", time.Nanosecond
	}
	var used time.Duration
	text, err := os.ReadFile(filepath.Join(m.dir, file))
	if err == nil {
		_, err = fmt.Sscanf(string(text), format, &used)
	}
	return used*unit - cpuTime(os.Getpid()), err
}

// Close ends the count. A killed node leaves its cgroups behind, and its stacks take a moment to die.
func (m *Meter) Close() error {
	if !m.v1 {
		return nil
	}
	if err := enter(filepath.Dir(m.dir)); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	for {
		if err := sandbox.RemoveCgroup(m.dir); err == nil || !wait.For(ctx, 100*time.Millisecond) {
			return err
		}
	}
}

// Busy returns the processor time that the whole machine has spent, without this process's own.
// Unlike a Meter it includes the kernel's threads, and everybody else's work.
func Busy() (time.Duration, error) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	stat, err := fs.Stat()
	cpu := stat.CPUTotal
	seconds := cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ
	return time.Duration(seconds*float64(time.Second)) - cpuTime(os.Getpid()), err
}

// Confine keeps this process, and those that it starts, to some neighbouring cores of the ones that it has.
func Confine(cores int) error {
	var had, kept unix.CPUSet
	if err := unix.SchedGetaffinity(0, &had); err != nil || had.Count() <= cores {
		return err
	}
	skip := rand.IntN(had.Count()/cores) * cores // runs side by side seldom meet
	for cpu := 0; kept.Count() < cores; cpu++ {
		if had.IsSet(cpu) {
			if skip--; skip < 0 {
				kept.Set(cpu)
			}
		}
	}
	for range 2 { // a thread may have been started meanwhile
		threads, err := procfs.AllThreads(os.Getpid())
		for _, thread := range threads {
			if failure := unix.SchedSetaffinity(thread.PID, &kept); !errors.Is(failure, unix.ESRCH) {
				err = errors.Join(err, failure)
			}
		}
		if err != nil {
			return fmt.Errorf("keep to %d cores: %w", cores, err)
		}
	}
	return nil
}

// cores returns how many this process may use now.
func cores() int {
	var set unix.CPUSet
	_ = unix.SchedGetaffinity(0, &set) // fails only for another process
	return set.Count()
}
