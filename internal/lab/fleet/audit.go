package fleet

import (
	"context"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"tidewell/internal/lab/bench"
	"tidewell/internal/wait"
)

// repairPoll is long, since every machine asks every shard of the directory.
const repairPoll = 5 * time.Second

func (p *player) recordAddr(host string) string {
	return net.JoinHostPort(host, strconv.Itoa(p.opts.Port-1))
}

func (p *player) serveRecord(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path != healthPath {
		http.ServeFile(w, r, recordPath(p.Out, p.opts.Host))
	}
}

// inherit copies the record of a ward whose stacks this machine takes over, and returns it.
func (p *player) inherit(ctx context.Context) (last *Record) {
	doom, ward := p.times.doom(), p.times.ward(p.opts.Host)
	if !p.times.losesStacks(ward) {
		return nil
	}
	latest := doom.start
	if p.times.hasLastStorm() {
		latest = p.times.handOver().Add(p.times.Lull / 4)
	}
	p.stage(ctx, "copy a victim's record", latest, func(ctx context.Context) (err error) {
		for ok := true; ok; ok = wait.For(ctx, time.Second) {
			var r Record
			if r, err = p.fetchRecord(ctx, ward); err != nil {
				continue
			}
			r.Done = slices.ContainsFunc(r.Stages, func(s Stage) bool { return s.Name == lastSleepStage })
			if last = &r; r.Done {
				break
			}
		}
		if last == nil || !slices.Contains(doom.hosts, ward) {
			return err
		}
		copied := *last
		copied.Stacks = nil
		return copied.save(p.Out)
	})
	return last
}

func (p *player) fetchRecord(ctx context.Context, host string) (Record, error) {
	response, err := p.get(ctx, host, "/")
	if err != nil {
		return Record{}, err
	}
	defer response.Body.Close()
	return decodeRecord(response.Body)
}

// audit checks the stacks and the apps of this machine, and of one that was destroyed.
func (p *player) audit(ctx context.Context, hosts []string, stacks []bench.Kept, awaitLoad func()) {
	t := p.times
	wait.For(ctx, time.Until(t.loadEnd()))
	var repairing sync.WaitGroup
	repairing.Go(func() { p.awaitRepair(ctx, hosts) })
	p.stage(ctx, auditSeries, t.loadEnd().Add(t.Audit), func(ctx context.Context) error { return p.part.Audit(ctx, auditSeries, stacks) })
	awaitLoad()
	wait.For(ctx, time.Until(t.loadEnd().Add(2*t.Calm))) // for other machines' first audits, which expect images
	p.prepareReboot(ctx)                                 // on time, as the others' audits need it
	repairing.Wait()
	p.stage(ctx, "audit through each replica", t.end(), func(ctx context.Context) error { return p.auditReplicas(ctx, stacks) })
}

func (p *player) awaitRepair(ctx context.Context, hosts []string) {
	t, doom := p.times, p.times.doom()
	p.stage(ctx, "repair", t.loadEnd().Add(t.Audit), func(ctx context.Context) error {
		for _, host := range hosts {
			health, err := AwaitRepair(ctx, p.api, p.prefix(host), repairPoll, p.progress)
			p.count("apps listed at the end", health.Apps)
			p.count(appsShort, health.Short)
			p.count(appsStranded, health.NoQuorum)
			p.count("apps with two replicas on one machine", health.Crowded)
			if err != nil {
				return err
			}
		}
		if len(doom.hosts) > 0 {
			p.record.Results.AddFigure("from the destruction until a machine's apps were seen repaired", "s", time.Since(doom.start).Seconds())
		}
		return nil
	})
}
