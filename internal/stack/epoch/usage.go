package epoch

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"tidewell/internal/stack/usage"
	"tidewell/internal/wait"
)

// ErrNoRoomToReport puts a report off, since a write that fails would end the epoch of a stack that only reads.
var ErrNoRoomToReport = errors.New("the disk is full")

// A count that cannot be read, as for lack of descriptors, is waited for so long before it would be lost.
const lastSamplePatience, lastSamplePause = 2 * time.Second, 20 * time.Millisecond

// sample leaves an epoch in which nothing has run at zero. A look at the memory is the dearer half.
func (e *Epoch) sample(withMemory bool) (isWhole bool) {
	instance := e.Running()
	if instance == nil {
		return true
	}
	used, ok := instance.Usage(withMemory)
	if ok {
		e.Meter.Take(usage.Sample{Ran: used.Ran, IsIdle: used.IsIdle, CPU: used.CPU, MemoryBytes: used.MemoryBytes})
	}
	return !ok || !used.Unread
}

// sampleLast is for a sample that no later one makes up for.
func (e *Epoch) sampleLast(withMemory bool) {
	for began := time.Now(); !e.sample(withMemory); {
		if time.Since(began) > lastSamplePatience || !wait.For(e.ctx, lastSamplePause) {
			slog.Warn("a stack's CPU or memory could not be read, and its usage lacks them", "stack", e.ID)
			return
		}
	}
}

// UsageSoFar returns the report that would be made now.
func (e *Epoch) UsageSoFar() usage.Report {
	e.sample(true)
	return e.Meter.Report(e.node.Clock())
}

// ReportUsage commits what the epoch has used so far.
func (e *Epoch) ReportUsage(ctx context.Context) error {
	report := e.UsageSoFar()
	if report.Amounts == (usage.Amounts{}) {
		return nil
	} else if e.node.DiskIsFull() {
		return ErrNoRoomToReport
	}
	err := e.tenure.Report(ctx, report)
	if err == nil {
		e.Meter.Reported()
	}
	return err
}

// watchUsage samples and reports until the epoch ends, with no goroutine in between. Most wakes are over before its first report.
func (e *Epoch) watchUsage() {
	unreported := time.Duration(0)
	e.mu.Lock()
	defer e.mu.Unlock()
	e.sampler = time.AfterFunc(usage.SampleGap, func() {
		began := time.Now()
		ctx, cancel := context.WithTimeout(e.ctx, usage.PostTime)
		defer cancel()
		if unreported += usage.SampleGap; unreported < usage.ReportGap {
			e.sample(true)
		} else if e.ReportUsage(ctx) == nil {
			unreported = 0
		}
		e.mu.Lock()
		defer e.mu.Unlock()
		if e.ctx.Err() == nil {
			e.sampler.Reset(usage.SampleGap - time.Since(began))
		}
	})
}

func (e *Epoch) stopWatchingUsage() {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.sampler != nil {
		e.sampler.Stop()
	}
}
