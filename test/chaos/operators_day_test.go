package chaos_test

import (
	"testing"

	"tidewell/internal/lab/chaos/check"
	"tidewell/test/harness"
)

// Each run here has a seed of its own. A fault excuses boots and refusals for 10 s after it, so a longer calm shows the needless ones.

func TestALargerAppOutlastsAStalledDiskAndACutLink(t *testing.T) {
	t.Parallel()
	requirePromises(t, "--seed 2 --nodes 3 --stacks 2 --heap-mb 256 --db-mb 32 --fill-every 0 --chores-every 0 --hold 9s --calm 16s", "stall-disk,cut-link",
		check.Detours, check.Undisturbed, check.MemoryKept)
}

func TestMarksSequencesAndTheArchiveOutlastAShortDisk(t *testing.T) {
	t.Parallel()
	requirePromises(t, "--seed 3 --nodes 3 --stacks 2 --disk-gib 4 --fill-every 0 --chores-every 0 --hold 8s --calm 12s --rewind-every 4s --forks --also marks,restores,sequences",
		"short-disk,kill", check.MarksKept, check.Archive, check.Sequences)
}

func TestAccountsBillsAndTheAuditHoldUnderFaults(t *testing.T) {
	t.Parallel()
	requirePromises(t, "--seed 4 --nodes 3 --stacks 2 --disk-gib 0 --fill-every 0 --chores-every 0 --calm 12s --also accounts,bills,audits",
		"kill,partition,restart", check.Accounts, check.Suspensions, check.Usage, check.Audit)
}

func TestPromisesHoldThroughADemotion(t *testing.T) {
	t.Parallel()
	requirePromises(t, "--seed 5 --keep-marks=false --nodes 3 --stacks 2 --disk-gib 0 --fill-every 0 --chores-every 0 --node-flag=--demote-after=1s",
		"demote,demote,demote,demote") // one makes four entries of the record
}

func TestPromisesHoldThroughARollOfReboots(t *testing.T) {
	t.Parallel()
	requirePromises(t, "--seed 6 --keep-marks=false --nodes 3 --stacks 2 --disk-gib 0 --fill-every 0 --chores-every 0", "roll")
}

// That release runs PostgreSQL with wal_level=minimal.
func TestASequenceThatGoesBackIsReported(t *testing.T) {
	requireReportedOf(t, harness.BinaryAt(t, "3674944e"), "", "--stacks 1 --rate 20 --hold 1s --calm 2s --faults kill --also sequences", check.Sequences)
}
