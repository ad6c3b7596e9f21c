package host

import "time"

// holdEnd returns when a hold ends that names the given time. One that a sleep has interrupted
// gets after the wake what it had left, since its work was frozen.
func (a *appPart) holdEnd(named time.Time) time.Time {
	a.in.mu.Lock()
	defer a.in.mu.Unlock()
	web := a.status
	if left, interrupted := a.in.spec.Sealed.Holds[named.UnixMilli()]; interrupted && web.Origin == FromImage {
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
func (a *appPart) wishesToSeal() wishes {
	if a.sealed.HasProcess() {
		return wishes{a.in.spec.Sealed.Holds, a.in.spec.Sealed.WishedWakeMilli}
	}
	return a.wishes
}
