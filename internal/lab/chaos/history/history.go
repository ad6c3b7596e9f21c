// Package history is the record of a chaos run: what each client sent and got, what
// the apps saw, and which faults were in force. A record is gzipped JSON, one Entry
// a line. All its times come from the one clock of the machine that drove the load.
package history

import (
	"slices"
	"time"

	"tidewell/internal/lab/chaos/witness"
)

// Version is the format of a record.
const Version = 1

// Entry is one line of a record. One field is set.
type Entry struct {
	Header   *Header   `json:"header,omitempty"`
	Call     *Call     `json:"call,omitempty"`
	Order    *Order    `json:"order,omitempty"`
	Fault    *Fault    `json:"fault,omitempty"`
	Arrivals *Arrivals `json:"arrivals,omitempty"`
	Audit    *Audit    `json:"audit,omitempty"`
	Step     *Step     `json:"step,omitempty"`
	Placed   *Placed   `json:"placed,omitempty"`
	Pressure *Pressure `json:"pressure,omitempty"`
	Bill     *Bill     `json:"bill,omitempty"`
	Look     *Look     `json:"look,omitempty"`
}

// Header begins a record.
type Header struct {
	Version   int      `json:"version"`
	Seed      uint64   `json:"seed"`
	Stacks    []string `json:"stacks"`
	Scheduled []string `json:"scheduled"`         // the stacks that are due every minute
	Working   []string `json:"working,omitempty"` // the stacks that are given jobs
	// DurableCaches says that no fault may empty a cache.
	DurableCaches bool `json:"durable_caches,omitempty"`
}

// Placed names a stack's replicas at some time. A record that has any names all that the stack had;
// without one, any node may be a replica.
type Placed struct {
	Stack    string   `json:"stack"`
	Replicas []string `json:"replicas"`
}

// Pressure says for how much of a span some task of the run waited for a disk, or for a processor.
type Pressure struct {
	Span
	Disk       time.Duration `json:"disk_ns"`
	Processors time.Duration `json:"processors_ns"`
	// Own is the time that the run took on its cores, and Others what other programs and the machine's host took there.
	Own    time.Duration `json:"own_ns,omitempty"`
	Others time.Duration `json:"others_ns,omitempty"`
}

// Look lists the files of images that nodes had open at one moment, though they did not run those stacks.
type Look struct {
	At   Time   `json:"at_us"`
	Held []Held `json:"held,omitempty"`
}

// Held is such a file, and the first look in a row that found it.
type Held struct {
	Path  string `json:"path"`
	Since Time   `json:"since_us"`
}

// Time is in microseconds since 1970.
type Time int64

var origin = time.Now()

// Now reads a clock that never jumps.
func Now() Time { return Time(origin.UnixMicro()).Add(time.Since(origin)) }

// Add returns t+d.
func (t Time) Add(d time.Duration) Time { return t + Time(d.Microseconds()) }

// Sub returns t-u.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t-u) * time.Microsecond }

func (t Time) String() string { return time.UnixMicro(int64(t)).UTC().Format("15:04:05.000") }

// Span is when something began and ended.
type Span struct {
	Start Time `json:"start_us"`
	End   Time `json:"end_us"`
}

// Took returns the span's length.
func (s Span) Took() time.Duration { return s.End.Sub(s.Start) }

// Overlaps reports whether the spans share a moment.
func (s Span) Overlaps(other Span) bool { return s.Start <= other.End && other.Start <= s.End }

// Channel is the way by which an answer left its stack. Each has a gate of its own.
type Channel string

// The channels.
const (
	Response  Channel = "" // to a plain request, which alone has one of the proxy's outcomes
	Tunnel    Channel = "tunnel"
	WebSocket Channel = "websocket"
	Outbound  Channel = "outbound" // a copy of the answer to a read, on a connection that the app opened
)

// Call is one question to a stack, and what came back.
type Call struct {
	Span
	witness.Request
	Stack   string  `json:"stack"`
	Node    string  `json:"node"` // where it entered the cluster
	Channel Channel `json:"channel,omitempty"`
	// Opened is when the call's connection was begun, unless this call began it.
	Opened Time `json:"opened_us,omitempty"`
	// UploadTime is how long the client takes over its upload.
	UploadTime time.Duration `json:"upload_ns,omitempty"`

	Status     int    `json:"status,omitempty"`  // zero if no response began
	Outcome    string `json:"outcome,omitempty"` // the Tidewell-Error header
	RetryAfter bool   `json:"retry_after,omitempty"`
	Wake       string `json:"wake,omitempty"`
	Timing     string `json:"timing,omitempty"` // the Server-Timing header
	// Reply is nil unless the app, or the tunnel's server, answered.
	Reply *witness.Reply `json:"reply,omitempty"`
	// Error says why the client got no whole response.
	Error string `json:"error,omitempty"`
}

// Acknowledged reports whether the client was told that its call succeeded.
func (c *Call) Acknowledged() bool { return c.Reply != nil && c.Reply.Error == "" }

// Waited returns the call's length, less the time that it asked for itself.
func (c *Call) Waited() time.Duration {
	if c.Op.IsJob() {
		return c.Took()
	}
	return c.Took() - c.UploadTime - c.Lasts
}

// Verb is something that an operator asks of the cluster.
type Verb string

// The verbs.
const (
	Sleep         Verb = "sleep"
	Deploy        Verb = "deploy"
	Drain         Verb = "drain"
	Move          Verb = "move"
	Backup        Verb = "backup"
	Command       Verb = "run"
	Point         Verb = "point" // a name or a domain at a new app
	Fork          Verb = "fork"
	Unarchive     Verb = "restore-cluster"
	Visit         Verb = "visit" // an app that one of those two has made
	PrepareReboot Verb = "prepare-reboot"
	Flood         Verb = "flood" // a stack with more requests than its app can answer
	Own           Verb = "own"   // any step of an account's turn with a name
	Recover       Verb = "recover"
	ReadAudit     Verb = "read-audit"
	Suspend       Verb = "suspend" // an account
)

// Order is one use of a verb.
type Order struct {
	Span
	Verb    Verb   `json:"verb"`
	Target  string `json:"target"`            // a stack, for Drain and PrepareReboot a node, and for Point a host
	Release string `json:"release,omitempty"` // what the deployed app will call itself
	// Via is the node that was asked for a stack's deploy.
	Via string `json:"via,omitempty"`
	// Left lists the stacks that still had a replica on a node when its drain had returned.
	Left []string `json:"left,omitempty"`
	// To is where a move was to take the stack, and Home is where that node then said that it was.
	To   string `json:"to,omitempty"`
	Home string `json:"home,omitempty"`
	// Unlike says that a move failed between two platforms.
	Unlike bool `json:"unlike,omitempty"`
	// Answered lists the releases that answered at a host once it had been pointed.
	Answered []string `json:"answered,omitempty"`
	Saved    *Saved   `json:"saved,omitempty"`
	Error    string   `json:"error,omitempty"`
	// Cut says that the caller left on purpose. A repeat follows.
	Cut bool `json:"cut,omitempty"`
	// Reached is what the accounts could get at afterwards.
	Reached []Reach `json:"reached,omitempty"`
	// Visits counts the requests that followed a suspension, and Served those that an app answered.
	Visits int `json:"visits,omitempty"`
	Served int `json:"served,omitempty"`
	// Sought counts the changes that were known to have taken effect when an audit was read, and Unaudited lists those that it lacked.
	Sought    int      `json:"sought,omitempty"`
	Unaudited []string `json:"unaudited,omitempty"`
}

// Reach is an app that an account got at, and the account for which that app was deployed.
type Reach struct {
	By      string `json:"by"`
	Through string `json:"through"`
	Owner   string `json:"owner"`
}

// Saved is what a backup holds: for each counter its value, and the rows of its writes.
type Saved struct {
	Counts     map[int64]int64 `json:"counts"`
	Rows       map[int64]int64 `json:"rows"`
	Unreadable string          `json:"unreadable,omitempty"`
}

// Kind is a kind of fault.
type Kind string

// The kinds.
const (
	Kill       Kind = "kill"
	KillPart   Kind = "kill-part"
	Restart    Kind = "restart" // by SIGTERM
	Reboot     Kind = "reboot"  // prepare-reboot, around a Restart
	PowerLoss  Kind = "power-loss"
	Pause      Kind = "pause"
	Partition  Kind = "partition" // the nodes are cut off from all others
	OneWay     Kind = "one-way"   // the same, in one direction
	Isolate    Kind = "isolate"   // a partition that cuts them off from the clients too
	CutLink    Kind = "cut-link"  // two nodes lose only each other
	ClockJump  Kind = "clock-jump"
	SlowDisk   Kind = "slow-disk"
	Stall      Kind = "stall-disk" // for too short a time to be left
	FullDisk   Kind = "full-disk"
	ShortDisk  Kind = "short-disk"  // it has room for writes, but not for history
	BadSectors Kind = "bad-sectors" // found after a crash
	Wipe       Kind = "wipe"        // also a machine that is destroyed and replaced
	Rollback   Kind = "rollback"
)

// Fault lasts until it is undone and its nodes are started again.
type Fault struct {
	Span
	Kind  Kind     `json:"kind"`
	Nodes []string `json:"nodes"`
	Note  string   `json:"note,omitempty"`
	// Zone is set if the nodes are all of one zone, and so hold one replica of each stack at most.
	Zone string `json:"zone,omitempty"`
	// Rebooted says that the nodes lost their machine's memory, and so wait for all other replicas.
	Rebooted bool `json:"rebooted,omitempty"`
	// Rejoined is when all nodes served again, if known.
	Rejoined Time `json:"rejoined_us,omitempty"`
	// Spared lists the stacks that are known to have had no replica on those nodes.
	Spared []string `json:"spared,omitempty"`
}

// Stops reports whether the fault keeps a node from answering its own clients.
func (f *Fault) Stops(node string) bool {
	return slices.Contains([]Kind{Kill, Restart, PowerLoss, Pause, Isolate, BadSectors, Wipe, Rollback}, f.Kind) && slices.Contains(f.Nodes, node)
}

// SlowsDisk reports whether the fault itself makes tasks wait for a disk.
func (f *Fault) SlowsDisk() bool { return f.Kind == SlowDisk || f.Kind == Stall }

// Away returns the nodes that the fault takes out of their quorums.
func (f *Fault) Away() []string {
	if f.Kind == KillPart || f.Kind == CutLink || f.Kind == ClockJump || f.Kind == Reboot || f.Kind == ShortDisk {
		return nil
	}
	return f.Nodes
}

// Arrivals are lines of an app's own log. They show what reached it, even in a copy
// whose answers never got out.
type Arrivals struct {
	Stack string            `json:"stack"`
	Seen  []witness.Arrival `json:"seen"`
}

// Audit is all that a stack held once the load and the faults were over.
type Audit struct {
	witness.Contents
	Stack string `json:"stack"`
}
