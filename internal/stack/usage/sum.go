package usage

import (
	"slices"
	"time"
)

// Closed returns the book of a stack whose volumes are deleted at the time of an empty report.
func (b Book) Closed(at Report) Book {
	b.Enter(at)
	rows := unpack(b.Rows)
	if len(rows) > 0 { // it may be ahead of this clock
		rows[len(rows)-1].lastDiskBytes = 0
	}
	return Book{Rows: pack(rows), UsedUnix: b.UsedUnix}
}

// Sum returns one book for the stacks of several. The peaks of each period add up.
func Sum(now time.Time, books ...Book) Book {
	each := make([][]row, len(books))
	for i, b := range books {
		each[i] = aged(unpack(b.Rows), now)
	}
	sums := joined(slices.Concat(each...))
	for i := range sums {
		sums[i] = row{hour: sums[i].hour, span: sums[i].span}
	}
	for _, rows := range each {
		var diskBytes int64
		for i := range sums {
			sum, own := &sums[i], row{peakDiskBytes: diskBytes, lastDiskBytes: diskBytes}
			for _, end := sum.span.around(sum.start()); len(rows) > 0 && rows[0].start().Before(end); rows = rows[1:] {
				own.absorb(rows[0])
			}
			sum.Amounts, diskBytes = sum.Plus(own.Amounts), own.lastDiskBytes
			sum.peakMemoryBytes += own.peakMemoryBytes
			sum.peakDiskBytes += own.peakDiskBytes
			sum.lastDiskBytes += own.lastDiskBytes
		}
	}
	return Book{Rows: pack(sums)}
}

// Plus returns the figures of two stacks together, over the time that either covers.
func (f Figures) Plus(other Figures) Figures {
	if other.Start.Before(f.Start) {
		f.Start = other.Start
	}
	if other.End.After(f.End) {
		f.End = other.End
	}
	f.AwakeSeconds, f.CPUSeconds, f.MemoryMiBSeconds = f.AwakeSeconds+other.AwakeSeconds, f.CPUSeconds+other.CPUSeconds, f.MemoryMiBSeconds+other.MemoryMiBSeconds
	f.Wakes, f.Requests, f.Errors, f.Refused = f.Wakes+other.Wakes, f.Requests+other.Requests, f.Errors+other.Errors, f.Refused+other.Refused
	f.BytesIn, f.BytesOut = f.BytesIn+other.BytesIn, f.BytesOut+other.BytesOut
	f.PeakMemoryBytes, f.PeakDiskBytes = f.PeakMemoryBytes+other.PeakMemoryBytes, f.PeakDiskBytes+other.PeakDiskBytes
	return f
}

// IsNothing reports whether nothing was used, not even disk.
func (f Figures) IsNothing() bool { return f == Figures{Start: f.Start, End: f.End} }
