package repair

// A change repeats its messages on timers for as long as it is open. Where answers are slow, many changes at
// once leave no time for anything but repeats. Shards are all small, so a slow job means a slow cluster.
// See journal/design/shard-window.md.
const (
	minShardJobs, maxShardJobs = 2, 16
	promptTicks                = 2
)

// window is how many jobs on shards a node runs at once. The zero value is the narrowest.
type window struct{ extra int }

func (w *window) size() int { return minShardJobs + w.extra }

// adapt follows a job.
func (w *window) adapt(prompt bool) {
	if prompt {
		w.extra = min(w.extra+1, maxShardJobs-minShardJobs)
	} else {
		w.extra /= 2
	}
}
