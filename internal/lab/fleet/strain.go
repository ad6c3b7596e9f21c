package fleet

import (
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/prometheus/procfs"

	"tidewell/internal/lab/machine"
)

// Strain is what a machine did in one phase of a storm.
type Strain struct {
	Phase  string    `json:"phase"`
	Values []float64 `json:"values"` // by strainColumns
}

var strainColumns = []string{"CPU %", "nodes %", "driver %", "steal %", "CPU wait %", "disk wait %", "memory wait %", "disk MB/s", "network MB/s"}

const stealColumn = 3

// counters only grow.
type counters struct {
	at                      time.Time
	busy, stolen, all       float64
	nodes, driver           time.Duration
	stalls                  map[string]time.Duration
	diskBytes, networkBytes int64
}

func (p *player) readCounters() counters {
	c := counters{at: time.Now(), stalls: stalls(), diskBytes: machine.ReadTotals(p.opts.Dir).DiskBytes, driver: machine.Measure(os.Getpid()).CPU}
	c.busy, c.stolen, c.all = processorTime()
	for _, n := range p.Nodes {
		c.nodes += machine.Measure(n.PID).CPU
	}
	proc, _ := procfs.NewDefaultFS()
	devices, _ := proc.NetDev()
	for name, device := range devices {
		if name != "lo" { // the busiest, as a tunnel's bytes pass two
			c.networkBytes = max(c.networkBytes, int64(device.RxBytes+device.TxBytes))
		}
	}
	return c
}

func (c counters) since(before counters, phase string) Strain {
	seconds, all := c.at.Sub(before.at).Seconds(), max(c.all-before.all, 0.01)
	waited := func(resource string) float64 {
		return 100 * (c.stalls[resource] - before.stalls[resource]).Seconds() / seconds
	}
	values := []float64{
		100 * (c.busy - before.busy) / all, 100 * (c.nodes - before.nodes).Seconds() / all, 100 * (c.driver - before.driver).Seconds() / all,
		100 * (c.stolen - before.stolen) / all, waited("cpu"), waited("io"), waited("memory"),
		float64(c.diskBytes-before.diskBytes) / 1e6 / seconds, float64(c.networkBytes-before.networkBytes) / 1e6 / seconds,
	}
	for i, v := range values {
		values[i] = math.Round(10*v) / 10
	}
	return Strain{phase, values}
}

// printStrains gives each phase's median and worst machine, or else every machine.
func printStrains(w io.Writer, records map[string]Record, everyMachine bool) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprint(table, "\nmachines: median/90%/most (CPU is of all cores)")
	for _, name := range strainColumns {
		fmt.Fprint(table, "\t", name)
	}
	fmt.Fprintln(table)
	var phases []string
	pooled := map[string][]Strain{}
	for _, host := range slices.Sorted(maps.Keys(records)) {
		for _, s := range records[host].Strains {
			if pooled[s.Phase] = append(pooled[s.Phase], s); len(pooled[s.Phase]) == 1 {
				phases = append(phases, s.Phase)
			}
			if everyMachine {
				fmt.Fprint(table, host, ", ", s.Phase)
				for _, v := range s.Values {
					fmt.Fprint(table, "\t", v)
				}
				fmt.Fprintln(table)
			}
		}
	}
	for _, phase := range phases {
		fmt.Fprint(table, phase)
		for column := range strainColumns {
			var values []float64
			for _, s := range pooled[phase] {
				values = append(values, s.Values[column])
			}
			each := spreadOf(values) // which sorts them
			fmt.Fprintf(table, "\t%.0f/%.0f/%.0f", each.Median, values[len(values)*9/10], each.Max)
		}
		fmt.Fprintln(table)
	}
}
