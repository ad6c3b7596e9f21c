package fleet

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"tidewell/internal/lab/bench"
	"tidewell/internal/lab/chaos/history"
	"tidewell/internal/lab/machine"
	"tidewell/internal/lab/report"
	"tidewell/internal/wait"
)

const (
	networkProbes = 6
	evictAhead    = 5 * time.Second
)

// watch measures the machine, its nodes and the network during a storm.
func (p *player) watch(ctx context.Context, storm bench.Storm) {
	p.evictBefore(ctx, storm)
	wait.For(ctx, time.Until(storm.Start))
	go p.probeNetwork(ctx)
	var straining sync.WaitGroup
	straining.Go(func() { p.watchPhases(ctx, storm) })
	cost, err := Sample(ctx, p.Nodes, p.times.Window)
	if straining.Wait(); err != nil {
		return
	}
	add := func(name, unit string, value float64) {
		p.record.Results.AddFigure(stormFigure+name, unit, math.Round(value))
	}
	memoryBytes, diskBytes := room(p.opts.Dir)
	add("memory left at its end", "MB", float64(memoryBytes>>20))
	add("disk left at its end", "MB", float64(diskBytes>>20))
	add("its busiest node", "% of a core", cost.CPUPercent.Max)
	add("its largest node", "MB", cost.ResidentMB.Max)
	add("its most connected node", "connections", cost.Connections.Max)
}

func (p *player) evictBefore(ctx context.Context, storm bench.Storm) {
	wait.For(ctx, time.Until(storm.Start.Add(-evictAhead)))
	if err := machine.Nodes(p.benchConfig().NodeDirs).EvictSleepers(); err != nil { // other machines' too: standbys, followers and moved homes
		fmt.Fprintln(p.progress, err)
		p.count("storms that a machine began with files in its page cache", 1)
	}
}

// watchPhases goes by the timetable.
func (p *player) watchPhases(ctx context.Context, storm bench.Storm) {
	before := p.readCounters()
	measure := func(phase string, end time.Time) {
		if end.After(before.at) && wait.For(ctx, time.Until(end)) {
			now := p.readCounters()
			p.mu.Lock()
			defer p.mu.Unlock()
			p.record.Strains, before = append(p.record.Strains, now.since(before, phase)), now
		}
	}
	last, end := storm.Series, storm.Start.Add(p.times.Window)
	if at := storm.Doom.At; !at.IsZero() {
		measure(storm.Series+", "+beforeFaults, at)
		last = storm.Series + ", " + afterFaults
		if repairAt := at.Add(p.times.RepairAfter); repairAt.Before(end) {
			measure(last, repairAt)
			last = storm.Series + ", " + duringRepair
		}
	}
	measure(last, end)
}

// watchIdle measures the nodes just before the first storm.
func (p *player) watchIdle(ctx context.Context) {
	period := p.times.Settle / 8
	wait.For(ctx, time.Until(p.times.stormStart(0).Add(-period-time.Second)))
	cost, err := Sample(ctx, p.Nodes, period)
	if err != nil {
		return
	}
	for unit, spread := range map[string]Spread{"% of a core": cost.CPUPercent, "MB": cost.ResidentMB, "connections": cost.Connections, "messages/s": cost.MessagesPerS} {
		p.record.Results.AddFigure("idle, a machine's median node, in "+unit, unit, spread.Median)
		p.record.Results.AddFigure("idle, its worst, in "+unit, unit, spread.Max)
	}
}

func processorTime() (busy, stolen, all float64) {
	proc, _ := procfs.NewDefaultFS()
	stat, _ := proc.Stat()
	cpu := stat.CPUTotal
	busy = cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ
	return busy, cpu.Steal, busy + cpu.Steal + cpu.Idle + cpu.Iowait
}

// stalls gives the kernel's counts of pressure, where it keeps them.
func stalls() map[string]time.Duration {
	proc, _ := procfs.NewDefaultFS()
	all := map[string]time.Duration{}
	for _, resource := range []string{"cpu", "io", "memory"} {
		if stats, err := proc.PSIStatsForResource(resource); err == nil && stats.Some != nil {
			all[resource] = time.Duration(stats.Some.Total) * time.Microsecond
		}
	}
	return all
}

func room(dir string) (memoryBytes, diskBytes uint64) {
	proc, _ := procfs.NewDefaultFS()
	if memory, err := proc.Meminfo(); err == nil && memory.MemAvailableBytes != nil {
		memoryBytes = *memory.MemAvailableBytes
	}
	var disk unix.Statfs_t
	_ = unix.Statfs(dir, &disk)
	return memoryBytes, disk.Bavail * uint64(disk.Bsize)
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

// meet fails unless a fault keeps this process from another machine for about as long as is planned.
// One that kills it leaves nothing to tell. Under a pause, stacks keep falling asleep: by its own hand, unless another has them.
func (p *player) meet(ctx context.Context, f fault) {
	t, spared := p.times, p.times.spared()
	wait.For(ctx, time.Until(f.start.Add(-t.Calm/2)))
	p.stage(ctx, "meet "+string(f.kind), f.start.Add(t.Outage+t.Slack), func(during context.Context) error {
		var churning sync.WaitGroup
		defer churning.Wait()
		if f.kind == history.Pause && !t.hasLastStorm() {
			churning.Go(func() { p.part.Churn(during) })
		}
		other, dialer := p.recordAddr(spared[rand.IntN(len(spared))]), net.Dialer{Timeout: time.Second}
		var longest time.Duration
		for reached, going := time.Now(), true; going; {
			going = wait.For(during, 250*time.Millisecond)
			conn, err := dialer.DialContext(during, "tcp", other)
			if longest = max(longest, time.Since(reached)); err == nil {
				reached = time.Now()
				conn.Close()
			}
		}
		p.record.Results.AddFigure(string(f.kind)+" lasted", "s", longest.Seconds())
		if longest < t.Outage/2 && ctx.Err() == nil {
			return errors.New("the fault did not come in its time")
		}
		return nil
	})
}
