// Package failpoint lets fault tests stop a node at an exact step, and take out
// one safety mechanism to prove that the checker notices. Both exist only in a
// binary built with the "faults" tag; without it every call compiles to nothing.
package failpoint

// Guard is a safety mechanism that a test can take out.
type Guard string

// The guards, by the names that TIDEWELL_SABOTAGE takes.
const (
	Gate  Guard = "gate"  // output waits for a quorum to confirm the epoch
	Epoch Guard = "epoch" // replicas refuse records of an old epoch
	Fsync Guard = "fsync" // a commit waits for a quorum's disks
	Spend Guard = "spend" // an image is used once
	Fork  Guard = "fork"  // replicas compare their histories
)
