package host

import "time"

// holdEnd returns when a hold ends that names the given time. One that a sleep has interrupted
// gets after the wake what it had left, since its work was frozen.
func (in *Instance) holdEnd(named time.Time) time.Time {
	in.mu.Lock()
	defer in.mu.Unlock()
	web := in.web.status
	if left, interrupted := in.spec.Sealed.Holds[named.UnixMilli()]; interrupted && web.Origin == FromImage {
		return web.Ready.Add(left)
	}
	return named
}

// wishes are what the app's files ask for, as in Sealed.
type wishes struct {
	holds     map[int64]time.Duration
	wakeMilli int64
}

// wishesToSeal returns what NextWake has found, or what the app's image had if it has not run. The caller holds mu.
func (in *Instance) wishesToSeal() wishes {
	if in.web.sealed.HasProcess() {
		return wishes{in.spec.Sealed.Holds, in.spec.Sealed.WishedWakeMilli}
	}
	return in.wishes
}
