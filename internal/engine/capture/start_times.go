package capture

import (
	"context"
	"errors"
	"path"
	"slices"
	"strings"

	"tidewell/internal/engine/starttime"
)

// readStartTimes returns none unless a process is known to tell processes apart by them. Keeping them costs each wake a file system.
func (s *saver) readStartTimes() (starttime.Times, error) {
	mapsLibrary := func(prefix string) bool {
		return slices.ContainsFunc(s.live, func(p *liveProcess) bool {
			return slices.ContainsFunc(p.mappings, func(m mapping) bool { return strings.HasPrefix(path.Base(m.name), prefix) })
		})
	}
	if !mapsLibrary("_psutil_linux") && !mapsLibrary("libjvm.so") {
		return nil, nil
	}
	var pids []int
	for _, p := range s.processes {
		pids = append(pids, p.innerID)
	}
	return starttime.Read(s.init, pids)
}

// showStartTimes comes after the processes are made, and before they open their files. building is cancelled by a failure that is reported elsewhere.
func (r *Restored) showStartTimes(building context.Context) error {
	times := starttime.Times(r.program.tree.Descriptors.StartTicks)
	if len(times) == 0 {
		return nil
	}
	for pause := newBackoff(building, r.init); !r.program.forked.isOpen(&r.program.Table); {
		if err := pause.wait(); errors.Is(err, context.Canceled) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return times.Show(r.init)
}
