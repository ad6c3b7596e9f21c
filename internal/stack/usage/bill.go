package usage

import (
	"slices"
	"time"
)

// Figures are what was used in a period, in the units that users see.
type Figures struct {
	Start            time.Time `json:"start"`
	End              time.Time `json:"end"`
	AwakeSeconds     float64   `json:"awake_seconds"`
	CPUSeconds       float64   `json:"cpu_seconds"`
	MemoryMiBSeconds float64   `json:"memory_mib_seconds"`
	PeakMemoryBytes  int64     `json:"peak_memory_bytes"`
	Wakes            int64     `json:"wakes"`
	Requests         int64     `json:"requests"`
	Errors           int64     `json:"errors"`
	Refused          int64     `json:"refused"`
	BytesIn          int64     `json:"bytes_in"`
	BytesOut         int64     `json:"bytes_out"`
	PeakDiskBytes    int64     `json:"peak_disk_bytes"`
}

func (r *row) figures(start, end time.Time) Figures {
	a := r.Amounts
	return Figures{
		Start: start, End: end, PeakMemoryBytes: r.peakMemoryBytes, PeakDiskBytes: r.peakDiskBytes,
		AwakeSeconds: float64(a[AwakeMillis]) / 1e3, CPUSeconds: float64(a[CPUMicros]) / 1e6, MemoryMiBSeconds: float64(a[MemoryKiBSeconds]) / 1024,
		Wakes: a[Wakes], Requests: a[Requests], Errors: a[Errors], Refused: a[Refused], BytesIn: a[BytesIn], BytesOut: a[BytesOut],
	}
}

// Window is a stretch of time. A zero Until leaves it open.
type Window struct{ Since, Until time.Time }

// within returns the rows that overlap the window, and the size of the volumes before them.
func (b Book) within(w Window) (rows []row, diskBytes int64) {
	rows = unpack(b.Rows)
	for len(rows) > 1 && rows[1].hour*3600 <= w.Since.Unix() { // most are, and need no calendar
		diskBytes, rows = rows[0].lastDiskBytes, rows[1:]
	}
	rows = slices.DeleteFunc(rows, func(r row) bool {
		start, end := r.span.around(r.start())
		if !end.After(w.Since) {
			diskBytes = r.lastDiskBytes
			return true
		}
		return !w.Until.IsZero() && !start.Before(w.Until)
	})
	return rows, diskBytes
}

// Total adds up a window, which it widens to whole rows. An open one ends now.
func (b Book) Total(w Window, now time.Time) Figures {
	rows, diskBytes := b.within(w)
	sum, start, end := row{peakDiskBytes: diskBytes}, w.Since.UTC(), w.Until.UTC()
	for _, r := range rows {
		sum.absorb(r)
	}
	if len(rows) > 0 {
		last := rows[len(rows)-1]
		if first := rows[0].start(); first.Before(start) {
			start = first
		}
		if _, lastEnd := last.span.around(last.start()); lastEnd.After(end) {
			end = lastEnd
		}
	}
	if w.Until.IsZero() {
		end = now.UTC()
	}
	return sum.figures(start, end)
}

// Periods divides Total into steps, or into longer ones where the book has no more. It leaves out those with no use and no disk.
func (b Book) Periods(w Window, step Span, now time.Time) []Figures {
	rows, diskBytes := b.within(w)
	for i := range rows {
		rows[i].widen(step)
	}
	periods, end := []Figures{}, now
	if !w.Until.IsZero() {
		end = earlier(now, w.Until)
	}
	from, _ := step.around(w.Since)
	for _, r := range joined(rows) {
		start, next := r.span.around(r.start())
		periods = append(append(periods, idle(from, earlier(start, end), step, now, diskBytes)...), r.figures(start, next))
		from, diskBytes = next, r.lastDiskBytes
	}
	return append(periods, idle(from, end, step, now, diskBytes)...)
}

// idle returns the periods between two times in which only disk was used. They are as long as the book's own of that age, up to a month.
func idle(from, to time.Time, step Span, now time.Time, diskBytes int64) (periods []Figures) {
	for diskBytes > 0 && from.Before(to) {
		_, end := step.around(from)
		for span := step + 1; span <= Month; span++ {
			if start, longer := span.around(from); start.Equal(from) && !longer.After(to) && now.Sub(longer) >= foldAfter[span] {
				end = longer
			}
		}
		periods, from = append(periods, Figures{Start: from, End: end, PeakDiskBytes: diskBytes}), end
	}
	return periods
}

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}
