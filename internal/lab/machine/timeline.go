package machine

import (
	"slices"
	"time"

	"github.com/prometheus/procfs"
)

// leastBusyCores keeps one stolen tick of an idle machine from counting for much.
const leastBusyCores = 0.1

// Timeline is a Recorder's readings, in a form that packs well: each column has what was added since the reading before.
type Timeline struct {
	Cores int       `json:"cores"`
	Began time.Time `json:"began"`
	// AtMS counts from Began, and is the only column that adds up by itself.
	AtMS       []int64 `json:"at_ms"`
	BusyMS     []int64 `json:"busy_ms"`
	StealMS    []int64 `json:"steal_ms"`
	IOWaitMS   []int64 `json:"iowait_ms"`
	DiskKB     []int64 `json:"disk_kb"`
	DiskBusyMS []int64 `json:"disk_busy_ms"`
	NetworkKB  []int64 `json:"network_kb"`
	// LateUS is how long after its timer the reading began.
	LateUS []int64 `json:"late_us"`
}

// Timeline returns all readings so far.
func (r *Recorder) Timeline() Timeline {
	r.mu.Lock()
	defer r.mu.Unlock()
	t := Timeline{Cores: allCores()}
	for i, now := range r.readings {
		t.Began = r.readings[0].at
		used := now.Minus(r.readings[max(i-1, 0)].Totals)
		for column, value := range map[*[]int64]int64{
			&t.AtMS: now.at.Sub(t.Began).Milliseconds(), &t.LateUS: now.late.Microseconds(),
			&t.BusyMS: used.Busy.Round(time.Millisecond).Milliseconds(), &t.StealMS: used.Steal.Round(time.Millisecond).Milliseconds(),
			&t.IOWaitMS: used.IOWait.Round(time.Millisecond).Milliseconds(),
			&t.DiskKB:   used.DiskBytes >> 10, &t.DiskBusyMS: used.DiskBusy.Milliseconds(), &t.NetworkKB: used.NetworkBytes >> 10,
		} {
			*column = append(*column, value)
		}
	}
	return t
}

// allCores counts those that the totals are of, whichever this program may use.
func allCores() int {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	stat, _ := fs.Stat()
	return len(stat.CPU)
}

// Stretch is what a machine did in some time.
type Stretch struct {
	Totals
	Length time.Duration
	Cores  int
}

// Between covers the nearest readings around two times. Its Length is 0 if there are none.
func (t Timeline) Between(from, to time.Time) Stretch {
	next := func(at time.Time) int {
		i, _ := slices.BinarySearch(t.AtMS, at.Sub(t.Began).Milliseconds())
		return i
	}
	first, last := max(next(from)-1, 0), min(next(to), len(t.AtMS)-1)
	if first >= last {
		return Stretch{}
	}
	sum := func(column []int64) (sum int64) {
		for _, value := range column[min(first+1, len(column)):min(last+1, len(column))] {
			sum += value
		}
		return sum
	}
	ms := func(column []int64) time.Duration { return time.Duration(sum(column)) * time.Millisecond }
	return Stretch{
		Totals: Totals{
			Busy: ms(t.BusyMS), Steal: ms(t.StealMS), IOWait: ms(t.IOWaitMS),
			DiskBytes: sum(t.DiskKB) << 10, DiskBusy: ms(t.DiskBusyMS), NetworkBytes: sum(t.NetworkKB) << 10,
		},
		Length: time.Duration(t.AtMS[last]-t.AtMS[first]) * time.Millisecond, Cores: t.Cores,
	}
}

// StealShare is the time that the processors waited for the host, over the time that they worked.
func (s Stretch) StealShare() float64 {
	return s.Steal.Seconds() / max(s.Busy.Seconds(), leastBusyCores*s.Length.Seconds())
}
