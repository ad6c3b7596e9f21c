package sandbox

import (
	"os"
	"path/filepath"
	"runtime"
)

const (
	autogroupSwitch = "/proc/sys/kernel/sched_autogroup_enabled"
	// Under cgroups of version 1, a thread or a group weighs usualShares unless it is told otherwise.
	usualShares, mostShares = 1024, 1 << 18
)

// tenantsShares returns the weight at which all tenants together match a busy node in that cgroup of version 1,
// as they do by default under version 2. See journal/design/node-and-tenants.md.
func tenantsShares(own, autogroupSwitch string) int {
	_, err := os.Stat(filepath.Join(own, "release_agent")) // only the root has one
	if on, _ := os.ReadFile(autogroupSwitch); err == nil && string(on) == "1\n" {
		return usualShares // there Linux weighs the node's whole session as one thread
	}
	return min(usualShares*runtime.NumCPU(), mostShares)
}
