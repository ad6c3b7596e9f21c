// Package usage counts what a stack costs.
//
// A Meter counts one epoch on its home, and an Outbox what a replica sees outside any: a site's requests, and refusals.
// Both make Reports, which go through the stack's log into its Book. A report may be lost or repeated.
package usage

import (
	"time"

	"tidewell/internal/clock"
)

// ReportGap is how long a count stays in memory alone. A crash loses that much.
const ReportGap = 45 * time.Second

// Measure is one thing that is counted.
type Measure int

// The measures. Their values are stored, so a new one needs a format level.
const (
	AwakeMillis Measure = iota
	CPUMicros
	MemoryKiBSeconds
	Wakes
	// Requests were answered by the app, and Errors are those of them with a status of 5xx.
	Requests
	Errors
	// Refused are the requests that the platform answered with an error.
	Refused
	BytesIn
	BytesOut
	measures
)

// Amounts has a count for each Measure.
type Amounts [measures]int64

// Plus returns the sum.
func (a Amounts) Plus(b Amounts) Amounts {
	for m := range measures {
		a[m] += b[m]
	}
	return a
}

// beyond returns by how much each count is higher.
func (a Amounts) beyond(b Amounts) Amounts {
	for m := range measures {
		a[m] = max(a[m]-b[m], 0)
	}
	return a
}

// Response returns what one response of an app counts, without its bytes.
func Response(status int) (a Amounts) {
	if a[Requests] = 1; status >= 500 {
		a[Errors] = 1
	}
	return a
}

// Report is the content of a record.
type Report struct {
	Unix int64 `cbor:"1,keyasint,omitempty" level:"7"`
	// Amounts are those of the whole epoch so far. With a Sender they are new ones.
	Amounts Amounts `cbor:"2,keyasint,omitzero" level:"7"`
	// PeakMemoryBytes is the most since the last report.
	PeakMemoryBytes int64  `cbor:"3,keyasint,omitempty" level:"7"`
	UsedUnix        int64  `cbor:"4,keyasint,omitempty" level:"7"`
	Sender          Sender `cbor:"5,keyasint,omitzero" level:"7"`
	// DiskBytes is filled in by the replica that proposes it, since one that replays a log may see the volumes of a later time.
	DiskBytes int64 `cbor:"6,keyasint,omitempty" level:"7"`
	// DoubtSeconds is how far Unix may be ahead. Rows are folded only by the time that is sure.
	DoubtSeconds int64 `cbor:"7,keyasint,omitempty" level:"8,optional"`
}

// doubtPeriod is how long a lone node's clock must have run since a jump before it folds rows by that.
const doubtPeriod = 7 * 24 * time.Hour

// Dated returns an empty report of the present.
func Dated(c *clock.Clock) Report {
	sure := c.Earliest(doubtPeriod).Unix()
	report := Report{Unix: c.Now().Unix()}
	if doubt := report.Unix - sure; doubt > 60 { // less lies between the two readings
		report.DoubtSeconds = doubt
	}
	return report
}

func (r Report) time() time.Time { return time.Unix(min(max(r.Unix, 0), lastUnix), 0) }

// Surely returns a time that had surely come when the report was made.
func (r Report) Surely() time.Time { return time.Unix(max(r.time().Unix()-r.DoubtSeconds, 0), 0) }

// Sender names an Outbox, and one of its reports. Their numbers rise.
type Sender struct {
	Outbox uint64 `cbor:"1,keyasint,omitempty" level:"7"`
	Number uint64 `cbor:"2,keyasint,omitempty" level:"7"`
}
