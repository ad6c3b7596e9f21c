package fleet

import (
	"context"
	"math"
	"math/rand/v2"
	"net"
	"time"

	"github.com/prometheus/procfs"

	"tidewell/internal/lab/bench"
	"tidewell/internal/lab/report"
	"tidewell/internal/wait"
)

const networkProbes = 6

// watch measures the machine, its nodes and the network during a storm.
func (p *player) watch(ctx context.Context, storm bench.Storm) {
	wait.For(ctx, time.Until(storm.Start))
	go p.probeNetwork(ctx)
	busyBefore, allBefore := processorTime()
	cost, err := Sample(ctx, p.Fleet.Nodes, p.times.Window)
	if err != nil {
		return
	}
	busy, all := processorTime()
	add := func(name, unit string, value float64) {
		p.record.Results.AddFigure("in a storm, "+name, unit, math.Round(value))
	}
	add("a machine's processors", "% busy", 100*(busy-busyBefore)/max(all-allBefore, 1))
	add("its busiest node", "% of a core", cost.CPUPercent.Max)
	add("its largest node", "MB", cost.ResidentMB.Max)
	add("its most connected node", "connections", cost.Connections.Max)
}

func processorTime() (busy, all float64) {
	proc, _ := procfs.NewDefaultFS()
	stat, _ := proc.Stat()
	cpu := stat.CPUTotal
	busy = cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ + cpu.Steal
	return busy, busy + cpu.Idle + cpu.Iowait
}

// probeNetwork connects twice to some machines. Only kernels take part, so this is the network's own delay.
func (p *player) probeNetwork(ctx context.Context) {
	for i := 0; i < networkProbes && wait.For(ctx, rand.N(p.times.Window/networkProbes)); i++ {
		addr := p.recordAddr(p.times.Machines[rand.IntN(len(p.times.Machines))])
		for _, series := range []string{"network: a first connection", "network: the next"} {
			began := time.Now()
			if conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr); err == nil {
				p.record.Results.AddSamples(series, report.Sample{WaitMS: float64(time.Since(began).Microseconds()) / 1000})
				conn.Close()
			}
		}
	}
}

// churn keeps stacks falling asleep, and notes the longest time for which this process stood still.
func (p *player) churn(ctx context.Context) error {
	done := make(chan struct{})
	go func() { defer close(done); p.part.Churn(ctx) }()
	var longest time.Duration
	for going := true; going; {
		last := time.Now()
		going = wait.For(ctx, 100*time.Millisecond)
		longest = max(longest, time.Since(last))
	}
	<-done
	p.record.Results.AddFigure("a paused machine stood still for", "s", longest.Seconds())
	return nil
}
