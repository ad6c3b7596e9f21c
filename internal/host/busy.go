package host

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/host/sandbox"
	"tidewell/internal/wait"
)

// Busy watches for busySamples steps. A worker that polls is caught at work in a sample
// or two, but a job is in most of them.
const (
	busySamples = 4
	busyStep    = 200 * time.Millisecond
	// busyShare is the share of one CPU from which a part counts as working. Idle
	// runtimes and pollers stay near 1%.
	busyShare, leastBusyShare = 0.1, 0.02
	// secondLook outlasts the moment in which a worker moves a due job, and no key has it.
	secondLook = time.Second
)

// Busy says why the stack must not sleep yet, or "" if it is idle. It watches the
// stack for a second or two, so do not call it for a status page: keep its answer.
func (in *Instance) Busy(ctx context.Context) string {
	if reason := in.busyStarting(); reason != "" {
		return reason
	}
	running := in.running()
	if len(running) == 0 {
		return ""
	}
	defer in.traffic.putOffSurveys()() // they run on the parts' CPU time
	samples := []activity{observe(running)}
	for range busySamples {
		select {
		case <-time.After(busyStep):
			samples = append(samples, observe(running))
		case <-ctx.Done():
			return "the check for background work was cut short"
		}
	}
	if network, err := in.network(); err == nil {
		if reason := network.gateway.Busy(); reason != "" {
			return reason
		}
	}
	in.mu.Lock()
	cpus, hasJobs := in.release.Limits.CPUs, in.release.RunsUnasked()
	in.mu.Unlock()
	if reason := cmp.Or(judge(samples, cpus), busyInTransfer(running)); reason != "" {
		return reason
	}
	if reason := in.web.agenda(ctx, running).busy(); reason != "" || !hasJobs {
		return reason
	}
	wait.For(ctx, secondLook) // if ctx has ended, the read fails and says so
	return in.web.agenda(ctx, running).busy()
}

// Blockages lists the uninterruptible waits of the parts' threads.
func (in *Instance) Blockages() (found []sandbox.Blockage) {
	running := in.running()
	for _, name := range app.Parts {
		if running[name] == nil {
			continue
		}
		for _, blockage := range running[name].cell.Blockages() {
			if !running[name].isOfApp() {
				blockage.Store = string(name)
			}
			found = append(found, blockage)
		}
	}
	return found
}

func (in *Instance) busyStarting() string {
	in.mu.Lock()
	defer in.mu.Unlock()
	if !in.guests.IsEmpty() {
		return "a deploy or a one-off command is running"
	}
	for name, p := range in.parts {
		if p.isAwaited() {
			return fmt.Sprintf("%s is starting", name)
		}
	}
	return ""
}

// activity is one look at a stack, from outside: it costs the parts nothing and opens
// no connection.
type activity struct {
	at            time.Time
	cpu           map[app.Part]time.Duration
	inTransaction bool
	// dbWrittenBytes counts what the database wrote for its sessions, which is mostly commits.
	dbWrittenBytes int64
}

func observe(running map[app.Part]*process) activity {
	a := activity{at: time.Now(), cpu: map[app.Part]time.Duration{}}
	for name, proc := range running {
		proc.in.parts[name].kind.observe(proc, &a)
	}
	return a
}

// judge takes the stack's quota of processors, or zero.
func judge(samples []activity, cpus float64) string {
	inTransaction, writing := 0, 0
	for i, sample := range samples[1:] {
		if sample.inTransaction {
			inTransaction++
		}
		if sample.dbWrittenBytes != samples[i].dbWrittenBytes {
			writing++
		}
	}
	first, last := samples[0], samples[len(samples)-1]
	switch {
	case last.inTransaction || inTransaction > busySamples/2:
		return "a database transaction is open"
	case writing > busySamples/2:
		return "the app keeps writing to the database"
	}
	enough := busyShare
	if cpus > 0 { // parts at work share the quota
		enough = min(enough, max(cpus/float64(len(app.Parts)+1), leastBusyShare))
	}
	for _, name := range app.Parts {
		if share := float64(last.cpu[name]-first.cpu[name]) / float64(last.at.Sub(first.at)); share >= enough {
			return fmt.Sprintf("%s is working in the background, on %.0f%% of a CPU", name, 100*share)
		}
	}
	return ""
}
