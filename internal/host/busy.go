package host

import (
	"context"
	"fmt"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/host/sandbox"
	"tidewell/internal/host/service"
)

// Busy watches for busySamples steps. A worker that polls is caught at work in a sample
// or two, but a job is in most of them.
const (
	busySamples = 4
	busyStep    = 200 * time.Millisecond
	// busyShare is the share of one CPU from which a part counts as working. Idle
	// runtimes and pollers stay near 1%.
	busyShare = 0.1
)

// Busy says why the stack must not sleep yet, or "" if it is idle. It watches the
// stack for up to a second, so do not call it for a status page: keep its answer.
func (in *Instance) Busy(ctx context.Context) string {
	if reason := in.busyStarting(); reason != "" {
		return reason
	}
	running := in.running()
	if len(running) == 0 {
		return ""
	}
	defer in.putOffSurveys()() // they run on the parts' CPU time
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
	if reason := judge(samples); reason != "" {
		return reason
	}
	return in.agenda(ctx, running).busy()
}

func (in *Instance) busyStarting() string {
	in.mu.Lock()
	defer in.mu.Unlock()
	if len(in.guests) > 0 {
		return "a deploy or a one-off command is running"
	}
	for name, p := range in.parts {
		if p.start != nil {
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
	// dbWrittenBytes counts what the sessions wrote to files, which is mostly commits.
	dbWrittenBytes int64
}

func observe(running map[app.Part]*process) activity {
	a := activity{at: time.Now(), cpu: map[app.Part]time.Duration{}}
	for name, proc := range running {
		for member := range proc.cell.Members() {
			if name == app.DB && !a.addSession(member) {
				continue // vacuums and checkpoints can go on after a wake
			}
			a.cpu[name] += member.CPU()
		}
	}
	return a
}

func (a *activity) addSession(member sandbox.Member) bool {
	session := service.ParseSession(member.Title())
	if session == service.NotASession {
		return false
	}
	a.inTransaction = a.inTransaction || session == service.InTransaction
	a.dbWrittenBytes += member.WrittenBytes()
	return true
}

func judge(samples []activity) string {
	inTransaction, writing := 0, 0
	for i, sample := range samples[1:] {
		if sample.inTransaction {
			inTransaction++
		}
		if sample.dbWrittenBytes > samples[i].dbWrittenBytes {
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
	for _, name := range app.Parts {
		if share := float64(last.cpu[name]-first.cpu[name]) / float64(last.at.Sub(first.at)); share >= busyShare {
			return fmt.Sprintf("%s is working in the background, on %.0f%% of a CPU", name, 100*share)
		}
	}
	return ""
}
