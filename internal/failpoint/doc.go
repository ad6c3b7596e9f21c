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

	Away  Guard = "away"  // a stack that was handed over does not start again on that node
	Offer Guard = "offer" // a replica without the images leaves the wake to one that has them
	Grace Guard = "grace" // commands are ended once their stack has had to leave for long enough
	Stall Guard = "stall" // a stack keeps its memory while its log stands still

	Compare Guard = "compare" // a save takes a draft's page only if that is unchanged

	Mend   Guard = "mend"   // a durable cache boots without the transaction that a crash has torn
	Halves Guard = "halves" // a backup fails if a rewind comes between its halves
	Caller Guard = "caller" // a rewind is called off when its caller leaves
	Lease  Guard = "lease"  // an added domain is confirmed once no node goes by its last holder
	Rank   Guard = "rank"   // a short disk drops only automatic points
	Upload Guard = "upload" // a point is called archived once it is uploaded
	Tally  Guard = "tally"  // a report of usage adds only what the last one lacked

	Owner      Guard = "owner"      // an account's token reaches only that account's apps
	Suspension Guard = "suspension" // the apps of a suspended account follow it
	Book       Guard = "book"       // an account gets the usage of its app before that is deleted
	Audit      Guard = "audit"      // a line of the audit is on two disks before its call goes on

	Refusal  Guard = "refusal"  // a refusal is sent as soon as it is decided
	Answer   Guard = "answer"   // a request that has failed is told so
	Takeover Guard = "takeover" // a new home claims its stack without delay
)
