package capture

import (
	"fmt"
	"strings"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
)

// leastPagedBytes leaves a small memfd to fdstate, which also keeps its name and seals.
const leastPagedBytes = 8 << 20

// findPagedMemfds picks the memfds that are a program's memory, as ZGC's heap is. They go to the pager like shared anonymous memory.
func findPagedMemfds(live []*liveProcess) (paged map[[2]uint64]bool, err error) {
	paged = map[[2]uint64]bool{}
	for _, p := range live {
		for i := range p.mappings {
			m := &p.mappings[i]
			if !strings.HasPrefix(m.name, "/memfd:") || !isTenantRange(m.Start, m.End) {
				continue
			}
			key := [2]uint64{m.device, m.inode}
			if _, known := paged[key]; m.Traits&isShared == 0 {
				paged[key] = false
			} else if !known && !m.isSharedAnonymous() {
				if paged[key], err = isLargeAndUnsealed(proc.MappedFile(p.pid, m.Start, m.End)); err != nil {
					return nil, fmt.Errorf("examine %s: %w", m.name, err)
				}
			}
		}
	}
	return paged, nil
}

func isLargeAndUnsealed(link string) (bool, error) {
	fd, err := unix.Open(link, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return false, err
	}
	defer unix.Close(fd)
	var stat unix.Stat_t
	if err := unix.Fstat(fd, &stat); err != nil {
		return false, err
	}
	// One that allows seals must go on allowing them, and the pager's does not.
	seals, err := unix.FcntlInt(uintptr(fd), unix.F_GET_SEALS, 0)
	return err == nil && seals == unix.F_SEAL_SEAL && stat.Blocks*512 >= leastPagedBytes, nil
}
