package usage

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"tidewell/internal/failpoint"
)

// keptSenders is far more than the replicas that can restart while one of them repeats a report.
const keptSenders = 8

// Book is all that a stack has ever used. Enter changes nothing in place, so a copy is a snapshot.
type Book struct {
	// Rows are packed, since every wake reads the stack's state.
	Rows []byte `cbor:"1,keyasint,omitempty" level:"7"`
	// Epoch is what Rows have of the epoch that is open.
	Epoch    Amounts  `cbor:"2,keyasint,omitzero" level:"7"`
	Senders  []Sender `cbor:"3,keyasint,omitempty" level:"7"` // the last report of each, oldest first
	UsedUnix int64    `cbor:"4,keyasint,omitempty" level:"7"`
}

// Span is the length of a row, by the calendar in UTC.
type Span int

// The spans. Their values are stored.
const (
	Hour Span = iota
	Day
	Month
	Year
)

// foldAfter is how long after its end a day, a month and a year becomes one row.
var foldAfter = [...]time.Duration{Day: 48 * time.Hour, Month: 35 * 24 * time.Hour, Year: 366 * 24 * time.Hour}

// around returns the bounds of the span that has t.
func (s Span) around(t time.Time) (start, end time.Time) {
	year, month, day := t.UTC().Date()
	switch s {
	case Hour:
		start = t.UTC().Truncate(time.Hour)
		return start, start.Add(time.Hour)
	case Day:
		start = time.Date(year, month, day, 0, 0, 0, 0, time.UTC)
		return start, start.AddDate(0, 0, 1)
	case Month:
		start = time.Date(year, month, 1, 0, 0, 0, 0, time.UTC)
		return start, start.AddDate(0, 1, 0)
	}
	start = time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC)
	return start, start.AddDate(1, 0, 0)
}

// row is one period in which something was used.
type row struct {
	hour int64 // its first, counted from 1970
	span Span
	Amounts
	peakMemoryBytes, peakDiskBytes, lastDiskBytes int64
}

func (r *row) start() time.Time { return time.Unix(r.hour*3600, 0).UTC() }

// widen makes the row that of the span around it, unless it is longer.
func (r *row) widen(span Span) {
	if span > r.span {
		start, _ := span.around(r.start())
		r.hour, r.span = start.Unix()/3600, span
	}
}

func (r *row) absorb(later row) {
	r.Amounts, r.lastDiskBytes = r.Plus(later.Amounts), later.lastDiskBytes
	r.peakMemoryBytes, r.peakDiskBytes = max(r.peakMemoryBytes, later.peakMemoryBytes), max(r.peakDiskBytes, later.peakDiskBytes)
}

// joined sorts rows, and adds each to an earlier one that covers it.
func joined(rows []row) (all []row) {
	slices.SortStableFunc(rows, func(a, b row) int { return cmp.Or(cmp.Compare(a.hour, b.hour), cmp.Compare(b.span, a.span)) })
	var end time.Time
	for _, r := range rows {
		if len(all) > 0 && r.start().Before(end) {
			all[len(all)-1].absorb(r)
			continue
		}
		_, end = r.span.around(r.start())
		all = append(all, r)
	}
	return all
}

// Enter takes a report in. It returns false for one of an Outbox that it has had.
func (b *Book) Enter(report Report) bool {
	amounts, diskBytes := report.Amounts, report.DiskBytes
	if from := report.Sender; from == (Sender{}) {
		if !failpoint.Removed(failpoint.Tally) {
			amounts = amounts.beyond(b.Epoch)
		}
		b.Epoch = b.Epoch.Plus(amounts)
	} else if slices.ContainsFunc(b.Senders, func(s Sender) bool { return s.Outbox == from.Outbox && s.Number >= from.Number }) {
		return false
	} else {
		others := slices.DeleteFunc(slices.Clone(b.Senders), func(s Sender) bool { return s.Outbox == from.Outbox })
		b.Senders = append(others[max(0, len(others)+1-keptSenders):], from)
	}
	b.UsedUnix = cmp.Or(report.UsedUnix, b.UsedUnix)

	rows := unpack(b.Rows)
	fresh := row{hour: report.time().Unix() / 3600, Amounts: amounts, peakMemoryBytes: report.PeakMemoryBytes, peakDiskBytes: diskBytes, lastDiskBytes: diskBytes}
	var before int64
	if len(rows) > 0 {
		before = rows[len(rows)-1].lastDiskBytes
	}
	if fresh.peakDiskBytes = max(before, diskBytes); amounts == (Amounts{}) && before == diskBytes {
		return true
	}
	b.Rows = pack(joined(append(aged(rows, report.Surely()), fresh)))
	return true
}

// aged widens the rows that are old by now. They must then be joined.
func aged(rows []row, now time.Time) []row {
	for span := Day; span <= Year; span++ {
		kept, _ := span.around(now.Add(-foldAfter[span]))
		for i := 0; i < len(rows) && rows[i].start().Before(kept); i++ {
			rows[i].widen(span)
		}
	}
	return rows
}

// lastUnix keeps a wrong clock's rows within the years that JSON can show.
const lastUnix = 200_000_000_000

// pack writes the fields of each row as unsigned varints.
func pack(rows []row) (packed []byte) {
	for _, r := range rows {
		for _, number := range append([]int64{r.hour, int64(r.span), r.peakMemoryBytes, r.peakDiskBytes, r.lastDiskBytes}, r.Amounts[:]...) {
			packed = binary.AppendUvarint(packed, uint64(number))
		}
	}
	return packed
}

// unpack stops at what pack cannot have written. Every copy of a Book has passed a checksum.
func unpack(packed []byte) []row {
	const usualRowBytes = 28
	rows := make([]row, 0, len(packed)/usualRowBytes+1)
	for len(packed) > 0 {
		var n [5 + measures]int64
		for i := range n {
			number, size := binary.Uvarint(packed)
			if size <= 0 {
				return rows
			}
			n[i], packed = int64(number), packed[size:]
		}
		rows = append(rows, row{hour: n[0], span: Span(n[1]), peakMemoryBytes: n[2], peakDiskBytes: n[3], lastDiskBytes: n[4], Amounts: Amounts(n[5:])})
	}
	return rows
}
