package host

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/host/sandbox"
	"tidewell/internal/wait"
)

// cpuMeter holds a stack's CPU limit, which covers all that it runs, and reads what it has used.
type cpuMeter struct {
	mu    sync.Mutex // comes after Instance.mu
	limit float64
	box   *sandbox.Box // nil until the first process, and once the box is given back
}

func (m *cpuMeter) enforceIn(box *sandbox.Box) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.box = box
	return box.LimitCPU(m.limit)
}

func (m *cpuMeter) setLimit(cpus float64) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.limit = cpus; m.box == nil {
		return nil
	}
	return m.box.LimitCPU(cpus)
}

func (m *cpuMeter) exceeds(cpus float64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return cpus > 0 && (m.limit == 0 || m.limit > cpus)
}

// restoreCPULimit goes back to the current release's limit.
func (in *Instance) restoreCPULimit() {
	in.mu.Lock()
	defer in.mu.Unlock()
	_ = in.cpu.setLimit(in.release.Limits.CPUs) // the next process tries again, and reports a failure
}

func (m *cpuMeter) leaveBox() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.box = nil
}

// Used returns the CPU time of the instance's processes, and the bytes that they have sent out of the stack.
func (in *Instance) Used() (cpu time.Duration, sentBytes int64) {
	in.cpu.mu.Lock()
	defer in.cpu.mu.Unlock()
	if in.cpu.box != nil {
		cpu = in.cpu.box.CPU()
	}
	return cpu, in.sentBytes.Load()
}

// maxOldVersions bounds the replaced versions of an app that are still stopping, each with a memory limit of its own.
const maxOldVersions = 2

// AwaitOldVersions returns once the app has room for another version to be replaced.
func (h *Host) AwaitOldVersions(ctx context.Context, id app.ID) error {
	for {
		var old []*process
		if found, awake := h.instances.Load(id); awake {
			in := found.(*Instance)
			in.mu.Lock()
			old = slices.DeleteFunc(slices.Collect(maps.Keys(in.processes)), func(proc *process) bool { return proc.drained == nil })
			in.mu.Unlock()
		}
		if len(old) < maxOldVersions {
			return nil
		}
		oldest := slices.MinFunc(old, func(a, b *process) int { return a.version - b.version })
		if err := wait.On(ctx, oldest.gone); err != nil {
			return err
		}
	}
}
