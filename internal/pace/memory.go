package pace

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// gaugeFresh keeps a storm of wakes from reading the same files over and over.
// Below tightBytes, faults could take all that is left in that time.
const gaugeFresh, gaugeFreshWhenTight, tightBytes = 50 * time.Millisecond, 10 * time.Millisecond, 512 << 20

// mostKeptBytes is what the node's own process takes while it is busy.
const mostKeptBytes = 512 << 20

// tenantSlackBytes is how close to their common limit the tenants come before one is put to sleep.
const tenantSlackBytes = 24 << 20

// memoryGauge reads how much memory is left to the node: the least of what
// the machine and each limited cgroup above the node have.
type memoryGauge struct {
	root    string
	cgroups func() []memoryCgroup
	// beyondTenants is the part of free that several tenants are not to grow into.
	beyondTenants atomic.Int64

	mu          sync.Mutex // guards the fields below
	readAt      time.Time
	free, total int64
	tenants     *memoryCgroup // nil until WatchTenants
}

// memoryCgroup names a cgroup's files, which differ between versions 1 and 2.
type memoryCgroup struct{ dir, limit, usage, inactiveCache, activeCache string }

var (
	cgroupV1 = memoryCgroup{"", "memory.limit_in_bytes", "memory.usage_in_bytes", "total_inactive_file", "total_active_file"}
	cgroupV2 = memoryCgroup{"", "memory.max", "memory.current", "inactive_file", "active_file"}
)

// room returns zeros if it has no limit.
func (c memoryCgroup) room() (free, limit int64) {
	if limit = number(readFile(c.dir, c.limit)); limit == 0 {
		return 0, 0
	}
	stat := readFile(c.dir, "memory.stat")
	return limit - number(readFile(c.dir, c.usage)) + field(stat, c.inactiveCache) + field(stat, c.activeCache), limit
}

func newMemoryGauge(root string) *memoryGauge {
	return &memoryGauge{root: root, cgroups: sync.OnceValue(func() []memoryCgroup { return limitedCgroups(root) })}
}

func limitedCgroups(root string) []memoryCgroup {
	var found []memoryCgroup
	machineBytes := field(readFile(root, "proc/meminfo"), "MemTotal:") << 10
	for line := range strings.Lines(readFile(root, "proc/self/cgroup")) {
		parts := strings.SplitN(strings.TrimSpace(line), ":", 3)
		if len(parts) < 3 {
			continue
		}
		mount, c := "sys/fs/cgroup", cgroupV2
		if slices.Contains(strings.Split(parts[1], ","), "memory") {
			mount, c = "sys/fs/cgroup/memory", cgroupV1
		} else if parts[1] != "" {
			continue
		}
		for path := filepath.Join("/", parts[2]); ; path = filepath.Dir(path) {
			c.dir = filepath.Join(root, mount, path)
			if limit := number(readFile(c.dir, c.limit)); limit > 0 && limit < machineBytes {
				found = append(found, c)
			}
			if path == "/" {
				break
			}
		}
	}
	return found
}

func (g *memoryGauge) read() (free, total int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if age := time.Since(g.readAt); age < gaugeFreshWhenTight || age < gaugeFresh && g.free > tightBytes {
		return g.free, g.total
	}
	info := readFile(g.root, "proc/meminfo")
	free, total = field(info, "MemAvailable:")<<10, field(info, "MemTotal:")<<10
	if total == 0 { // unknown is not short
		return math.MaxInt64, 0
	}
	for _, c := range g.cgroups() {
		if left, limit := c.room(); limit > 0 {
			free, total = min(free, left), min(total, limit)
		}
	}
	if g.beyondTenants.Store(0); g.tenants != nil && free-mostKeptBytes < total/4 { // else their limit is far off too
		if left, limit := g.tenants.room(); limit > 0 {
			// Callers keep a share free for the node, which the tenants' limit has done already.
			free = min(free, left+max(total/reclaimBelowShare-tenantSlackBytes, 0))
			g.beyondTenants.Store(max(free-left+keptBytes(total, pacedShare)-keptBytes(total, hardShare), 0))
		}
	}
	g.readAt, g.free, g.total = time.Now(), free, total
	return free, total
}

// readFile returns "" for a file that cannot be read: a limit that cannot be seen is no limit.
func readFile(dir, name string) string {
	b, _ := os.ReadFile(filepath.Join(dir, name))
	return string(b)
}

// number returns 0 for anything else, such as "max".
func number(s string) int64 {
	n, _ := strconv.ParseInt(strings.TrimSpace(s), 10, 64)
	return n
}

// field returns the number that follows name at the start of a line.
func field(text, name string) int64 {
	for line := range strings.Lines(text) {
		if words := strings.Fields(line); len(words) >= 2 && words[0] == name {
			return number(words[1])
		}
	}
	return 0
}

// TenantMemoryBytes returns what all tenants together may have, or 0 if that is not known. The rest is kept for the node's
// own process and for the files that it works on: without those it would stand still long before the kernel killed anything.
func (s *Scheduler) TenantMemoryBytes() int64 {
	if s == nil {
		return 0
	}
	total := s.MemoryBytes()
	return total - keptBytes(total, hardShare)
}

// The kernel keeps the smaller share for the node. While several stacks grow, pacing keeps the larger, and can do so without a kill.
const hardShare, pacedShare = 7, 3

func keptBytes(total, share int64) int64 { return min(total/share, mostKeptBytes) }

// WatchTenants names the cgroup that holds them to TenantMemoryBytes. What is left of that then bounds what is free.
func (s *Scheduler) WatchTenants(dir string, unified bool) {
	if s == nil || s.gauge == nil {
		return
	}
	c := cgroupV1
	if unified {
		c = cgroupV2
	}
	s.gauge.mu.Lock()
	defer s.gauge.mu.Unlock()
	c.dir, s.gauge.tenants = dir, &c
}
