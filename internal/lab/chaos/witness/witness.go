// Package witness is what a chaos run asks of a stack. The app in ./server and the
// clients of the tunnels run the same statements, so their answers form one history.
//
// Every write advances a counter and returns its new value. That makes the order in
// which a stack applied its writes visible to the checker.
package witness

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"time"
)

// Op is what a request does.
type Op string

// The operations. A tunnel can do only the first four.
const (
	Write      Op = "write"
	Read       Op = "read"
	CacheWrite Op = "cache-write"
	CacheRead  Op = "cache-read"
	Append     Op = "append" // to a file in /data, with fsync
	Fill       Op = "fill"   // both volumes until they refuse, for a moment

	HeldJob     Op = "held-job"      // work after the answer, for which the app holds sleep off
	DelayedJob  Op = "delayed-job"   // the same, for which it asks to be woken
	StandInLine Op = "stand-in-line" // for a turn of TurnTime
	Transact    Op = "transact"      // MULTI and EXEC in the cache
	Draw        Op = "draw"          // a number from one of the database's sequences
	Page        Op = "page"          // of a static site
)

// TurnTime bounds how many requests to StandInLine an app can answer.
const TurnTime = 20 * time.Millisecond

// IsJob reports whether the operation's work comes after its answer.
func (o Op) IsJob() bool { return o == HeldJob || o == DelayedJob }

// UsesDB reports whether the operation needs PostgreSQL.
func (o Op) UsesDB() bool { return o == Write || o == Read }

// UsesCache reports whether the operation needs Redis.
func (o Op) UsesCache() bool { return o == CacheWrite || o == CacheRead }

// Request is sent once: no ID is ever used again.
type Request struct {
	ID  int64 `json:"id"`
	Op  Op    `json:"op"`
	Key int64 `json:"key,omitempty"` // which of the database's counters, or of its sequences
	// CopyTo is an address to which the app sends a copy of its Reply.
	CopyTo string `json:"copy_to,omitempty"`
	// Lasts is how long the app waits before it does the operation, or ends a job.
	Lasts time.Duration `json:"lasts_ns,omitempty"`
	// UploadBytes is the length of the Upload that follows the request in its body.
	UploadBytes int64 `json:"upload_bytes,omitempty"`
	// PadBytes is how much lies between the halves of a Transact.
	PadBytes int `json:"pad_bytes,omitempty"`
	// Alters has a Draw change its sequence first, in the same transaction.
	Alters bool `json:"alters,omitempty"`
}

// Upload returns bytes that follow from the request's ID.
func (r Request) Upload() io.Reader {
	var seed [32]byte
	binary.PutVarint(seed[:], r.ID)
	return io.LimitReader(rand.NewChaCha8(seed), r.UploadBytes)
}

// Reply is the answer to a Request.
type Reply struct {
	// Count is the counter's value after the operation, where an Append ended, or the number of a Draw.
	Count int64 `json:"count,omitempty"`
	// Last is the write that gave the database's counter that value.
	Last int64 `json:"last,omitempty"`
	// Twin is the second counter of a Transact.
	Twin int64 `json:"twin,omitempty"`
	// Filling is the request that last found the cache empty.
	Filling int64 `json:"filling,omitempty"`

	// Arrival and Release are set by the app.
	Arrival Arrival `json:"arrival,omitzero"`
	Release string  `json:"release,omitempty"`

	// Error leaves open whether the operation took effect.
	Error string `json:"error,omitempty"`
	// Damage describes memory that did not hold what was put there.
	Damage string `json:"damage,omitempty"`
	// Dropped describes what a full volume had accepted and did not give back.
	Dropped string `json:"dropped,omitempty"`
}

// Arrival is a request as the app saw it.
type Arrival struct {
	// Boot is drawn when the app starts, and Serial counts in its memory. So a pair
	// comes up twice only if an image runs twice.
	Boot   uint32 `json:"boot"`
	Serial int64  `json:"serial"`
	ID     int64  `json:"id,omitempty"`
	Due    int64  `json:"due,omitempty"` // of a scheduled call, in seconds since 1970
}

const arrivalFormat = "arrival %x %d %d %d."

// String returns the arrival as a line of the app's log.
func (a Arrival) String() string { return fmt.Sprintf(arrivalFormat, a.Boot, a.Serial, a.ID, a.Due) }

// ParseArrival undoes String.
func ParseArrival(line string) (a Arrival, ok bool) {
	_, err := fmt.Sscanf(line, arrivalFormat, &a.Boot, &a.Serial, &a.ID, &a.Due)
	return a, err == nil
}

// Row is what a Write leaves in the database.
type Row struct {
	ID      int64 `json:"id"`
	Key     int64 `json:"key"`
	Count   int64 `json:"count"`
	Damaged bool  `json:"damaged,omitempty"`
}

// Job is what a job leaves in the database.
type Job struct {
	ID        int64 `json:"id"`
	TookNanos int64 `json:"took_ns"`
}

// Contents is all that a stack has stored.
type Contents struct {
	Rows     []Row     `json:"rows"`
	Appended []int64   `json:"appended"`
	Fired    []Arrival `json:"fired"`
	Jobs     []Job     `json:"jobs,omitempty"`
	// Behind describes each sequence that has given, or will give, a number that a row already has.
	Behind []string `json:"behind,omitempty"`
	// Unsound is what PostgreSQL's own check of its tables and indexes found.
	Unsound string `json:"unsound,omitempty"`
}

// The app's paths, and the variables that give its release and its extra sizes in MB.
const (
	CallPath     = "/call"
	SocketPath   = "/socket"
	AuditPath    = "/audit"
	SchedulePath = "/due"
	// LastAuditPath first waits for the calls that the app has taken, so none of them can take effect afterwards.
	LastAuditPath = "/audit/last"

	ReleaseVariable = "WITNESS_RELEASE"
	HeapVariable    = "WITNESS_HEAP_MB"
	DBVariable      = "WITNESS_DB_MB"
)

// NoSpace is in the text of a full volume's error, from the app or from PostgreSQL.
const NoSpace = "space left on device"

// Program is the name of the app's executable.
const Program = "witness"

// Build compiles the app into the file at path.
func Build(ctx context.Context, path string) error {
	build := exec.CommandContext(ctx, "go", "build", "-ldflags=-s", "-o", path, "tidewell/internal/lab/chaos/witness/server")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("build the test app (run this inside the repository, or give --app): %w\n%s", err, output)
	}
	return nil
}
