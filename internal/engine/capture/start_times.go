package capture

import (
	"context"
	"errors"
	"path"
	"slices"
	"strconv"

	"tidewell/internal/engine/fdstate"
	"tidewell/internal/engine/starttime"
)

// readStartTimes returns those that a program may have read, before this wake or since. Keeping any costs each wake a file system.
func (s *saver) readStartTimes() (starttime.Times, error) {
	var folders []string
	for _, p := range s.processes {
		folders = append(folders, strconv.Itoa(p.innerID), starttime.ThreadFolder(p.innerID, p.innerID))
	}
	for _, p := range s.live {
		for _, status := range p.statuses[1:] {
			folders = append(folders, starttime.ThreadFolder(p.innerID, status.Int("NSpid")), starttime.UnlistedFolder(status.Int("NSpid")))
		}
	}
	opened, covered := s.init.Opens().Among(folders), starttime.Covered(s.mounts)
	folders = append(slices.DeleteFunc(folders, func(folder string) bool { return !covered[path.Clean(folder)] }), opened...)
	return starttime.Read(s.init, folders)
}

// storeStartTimes puts those of processes where earlier releases look for them.
func storeStartTimes(state *fdstate.State, times starttime.Times) {
	state.StartTicks, state.ThreadStartTicks, state.UsedTicks = map[int]uint64{}, map[string]uint64{}, map[string][4]uint64{}
	for folder, past := range times {
		state.UsedTicks[folder] = past.Used
		if pid, err := strconv.Atoi(folder); err == nil {
			state.StartTicks[pid] = past.Start
		} else {
			state.ThreadStartTicks[folder] = past.Start
		}
	}
}

func storedStartTimes(state *fdstate.State) starttime.Times {
	times := starttime.Times{}
	for folder, ticks := range state.ThreadStartTicks {
		times[folder] = starttime.Past{Start: ticks, Used: state.UsedTicks[folder]}
	}
	for pid, ticks := range state.StartTicks {
		times[strconv.Itoa(pid)] = starttime.Past{Start: ticks, Used: state.UsedTicks[strconv.Itoa(pid)]}
	}
	return times
}

// showStartTimes comes after the processes are made, and before they open their files. building is cancelled by a failure that is reported elsewhere.
func (r *Restored) showStartTimes(building context.Context) error {
	r.init.WatchProc()
	times := storedStartTimes(r.program.tree.Descriptors)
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
