//go:build long

package chaos_test

import (
	"testing"

	"tidewell/internal/lab/chaos/check"
)

// extraKinds are the loads that CI has no time for. Each has the faults that it is there for, and a guard without which its promise breaks.
var extraKinds = []struct{ guard, flags, faults, promise string }{
	{"mend", "--also transactions --durable-redis", "kill-in-transaction", check.Transactions},
	{"halves", "--also backups --rewind-every 8s --calm 20s", "restart", check.WholeBackups},
	{"caller", "--also cuts --rewind-every 1s --forks --chores-every 3s --calm 1m", "restart", check.CutVerbs},
	{"lease", "--also domains --chores-every 1s", "restart", check.Names},
	{"rank", "--also marks --rewind-every 4s --disk-gib 4 --hold 12s", "short-disk,full-disk", check.MarksKept},
	{"upload", "--also restores --rewind-every 1s --calm 20s", "kill", check.Archive},
	{"tally", "--also bills", "kill,partition,pause,restart,kill-all", check.Usage},
	{"owner", "--also accounts,restores --rewind-every 20s --calm 20s", "kill,partition,pause", check.Accounts},
	{"suspension", "--also accounts --calm 20s", "kill,partition", check.Suspensions},
	{"audit", "--also audits,accounts,recoveries --calm 20s", "kill,wipe,partition,kill-all", check.Audit},
	{"book", "--also audits", "kill,partition,pause,restart,kill-all", check.Usage},
}

func TestExtraLoadsKeepTheirPromises(t *testing.T) {
	for _, kind := range extraKinds {
		t.Run(kind.promise, func(t *testing.T) {
			t.Parallel()
			requirePromises(t, "--nodes 3 --disk-gib 0 --chores-every 0 --calm 6s "+kind.flags, kind.faults, kind.promise)
		})
	}
}

func TestExtraLoadsReportTheirRemovedGuards(t *testing.T) {
	for _, kind := range extraKinds {
		t.Run(kind.guard, func(t *testing.T) {
			requireReported(t, kind.guard, "--stacks 1 --rate 20 --faults "+kind.faults+" "+kind.flags, kind.promise)
		})
	}
}

func TestStopsThatAreCutShortKeepThePromises(t *testing.T) {
	requirePromises(t, "--nodes 4 --disk-gib 0 --chores-every 0 --calm 6s", "kill-in-draft,kill-draft-taker,restart", check.MemoryKept)
}

func TestAStaleDraftIsReported(t *testing.T) {
	requireReported(t, "compare", "--faults restart", check.MemoryKept)
}

func TestDeadlinesReportTheirRemovedGuards(t *testing.T) {
	for guard, promise := range map[string]string{"refusal": check.RefusalTime, "takeover": check.Takeover, "answer": check.Outcomes} {
		t.Run(guard, func(t *testing.T) {
			requireReported(t, guard, "--stacks 1 --rate 20 --hold 8s --faults partition", promise)
		})
	}
}
