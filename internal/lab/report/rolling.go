package report

import (
	"fmt"
	"io"
	"slices"
	"strings"
)

// Rolling is the series of the wakes during upkeep, and RollingAwake that of the requests to the stacks that stay awake.
const (
	Rolling      = "rolling"
	RollingAwake = Rolling + ": awake stacks"
)

// Tags that say what was being rolled when a request was due.
const (
	KernelPatch = "kernel patch"
	LibcUpdate  = "libc update"
)

// printRolling takes an emptied cache, and a boot that is no renewal, for the miss that the client has made of it.
func (r *Report) printRolling(w io.Writer) {
	var parts, faults []string
	for _, series := range r.Series {
		if !strings.HasPrefix(series.Name, Rolling) {
			continue
		}
		name, sum := strings.TrimPrefix(strings.TrimPrefix(series.Name, Rolling), ": "), summarize(series.Samples)
		if name == "" {
			name = "wakes"
		} else if series.Name == RollingAwake {
			name = "awake requests"
		}
		parts = append(parts, fmt.Sprintf("%d %s, %d over %d ms, p50 %s, p99 %s, slowest %s",
			len(series.Samples), name, countLate(series.Samples), promiseMS, sum.at(50), sum.p99(), sum.at(100)))
		if len(sum.misses) > 0 {
			faults = append(faults, name+": "+sum.missed())
		} else if percentile(sum.waitsMS, 99) > promiseMS {
			faults = append(faults, name+": p99")
		}
	}
	verdict := "MET"
	if faults = slices.Concat(faults, r.Terms.Unfit); len(faults) > 0 {
		verdict = "MISSED (" + strings.Join(faults, "; ") + ")"
	}
	if len(r.Terms.Shortened) > 0 {
		verdict += ", shortened (" + strings.Join(r.Terms.Shortened, " ") + ")"
	}
	fmt.Fprintf(w, "\n%s: %s; %s\n", Rolling, strings.Join(parts, "; "), verdict)
}
