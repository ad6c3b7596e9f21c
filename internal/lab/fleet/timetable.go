package fleet

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"tidewell/internal/lab/bench"
	"tidewell/internal/lab/chaos/history"
)

// Timetable is what all machines of a run are told alike. They never wait for each other:
// each works out from it what to do, and when. Its tags make it flags.
type Timetable struct {
	Machines []string `required:"" placeholder:"HOST" help:"Every machine's address. The first three are the seeds."`
	Start    int64    `required:"" placeholder:"UNIX-TIME" help:"When the nodes start."`

	JoinFor    time.Duration `default:"60s" help:"How long to wait for every node to be listed. After that, nine in ten will do."`
	SeedsFirst time.Duration `help:"How long the seeds run before all other nodes start."`
	Make       time.Duration `default:"130s" help:"From the start until registering begins. Joining and making the stacks fill it."`
	Register   time.Duration `default:"70s" help:"Time for registering, while the new stacks idle. It is cut off there."`
	Settle     time.Duration `default:"60s" help:"The least time for the stacks' first sleep. The nodes' idle cost is measured in its last eighth."`
	Storms     []string      `default:"even,even,sharp" enum:"even,sharp,at-home" help:"Wakes come evenly; 40% in the first second; or evenly, each at its own node."`
	Window     time.Duration `default:"60s" help:"How long a storm lasts."`
	Lull       time.Duration `default:"27s" help:"Time after a storm for its last requests, and for the stacks to idle and sleep."`

	PowerLoss []string      `group:"Faults, which you inject on time" placeholder:"HOST" help:"Lose power, and run the same command again."`
	Isolate   []string      `group:"Faults, which you inject on time" placeholder:"HOST" help:"Are cut off from all others."`
	Pause     []string      `group:"Faults, which you inject on time" placeholder:"HOST" help:"Are paused while stacks fall asleep."`
	Destroy   []string      `group:"Faults, which you inject on time" placeholder:"HOST" help:"Fall silent for good. Keep all victims to one zone."`
	LastStorm string        `group:"Faults, which you inject on time" default:"even" enum:"even,sharp,none" help:"With --destroy, one more storm meets all faults at once: after a third of its time, or half a second into a sharp one. With none, they come in turn."`
	Outage    time.Duration `group:"Faults, which you inject on time" default:"20s" help:"How long each fault lasts."`
	Slack     time.Duration `group:"Faults, which you inject on time" default:"5s" help:"How late a fault may begin or end."`
	Calm      time.Duration `group:"Faults, which you inject on time" default:"12s" help:"Load with no fault in force, before each."`

	RepairAfter time.Duration `default:"30s" help:"The nodes' flag."`
	Audit       time.Duration `default:"3m" help:"The longest that the audit and the repair may take after the load."`
	EachReplica time.Duration `default:"5m" help:"The longest that the audit through each replica may take after that."`
}

// Validate is called by the command-line parser.
func (t *Timetable) Validate() error {
	victims := t.victims()
	for i, host := range victims {
		if !slices.Contains(t.Machines, host) || slices.Contains(victims[:i], host) {
			return fmt.Errorf("%s: give each fault other machines, from among --machines", host)
		}
	}
	if 2*len(victims) > len(t.Machines) {
		return errors.New("at most half of the machines may meet a fault, as each needs another to load its stacks")
	}
	if t.Window <= time.Second {
		return fmt.Errorf("--window %v: use more than 1s", t.Window)
	}
	return nil
}

func (t *Timetable) victims() []string {
	return slices.Concat(t.Destroy, t.PowerLoss, t.Isolate, t.Pause)
}

func (t *Timetable) spared() []string {
	victims := t.victims()
	return slices.DeleteFunc(slices.Clone(t.Machines), func(m string) bool { return slices.Contains(victims, m) })
}

// losesStacks reports whether another machine wakes and audits host's stacks, from its faults on.
func (t *Timetable) losesStacks(host string) bool {
	return slices.Contains(t.Destroy, host) || t.hasLastStorm() && slices.Contains(t.victims(), host)
}

// ward returns the machine whose stacks host loads through the faults, or "". A client that met a fault
// would lose its record or its sense of time, so a victim is looked after by a machine that meets none.
func (t *Timetable) ward(host string) string {
	victims, spared := t.victims(), t.spared()
	switch rank := slices.Index(spared, host); {
	case rank < 0:
		return ""
	case len(spared)-1-rank < len(victims): // from the end, as the seeds have work enough
		return victims[len(spared)-1-rank]
	}
	return host
}

func (t *Timetable) start() time.Time      { return time.Unix(t.Start, 0) }
func (t *Timetable) registered() time.Time { return t.start().Add(t.Make + t.Register) }

func (t *Timetable) stormStart(i int) time.Time {
	return t.registered().Add(t.Settle + time.Duration(i)*(t.Window+t.Lull))
}

func stormOf(kind, series string, start time.Time) bench.Storm {
	storm := bench.Storm{Series: series, Start: start, AtHome: kind == "at-home"}
	if kind == "sharp" {
		storm.SurgePercent = 40
	}
	return storm
}

func (t *Timetable) storm(i int) bench.Storm {
	storm := stormOf(t.Storms[i], fmt.Sprintf("%s %d, %s", stormSeries, i+1, t.Storms[i]), t.stormStart(i))
	if i == 0 {
		storm.SleepBy = t.registered()
	}
	return storm
}

// hasLastStorm reports whether the faults come in a storm.
func (t *Timetable) hasLastStorm() bool { return len(t.Destroy) > 0 && t.LastStorm != "none" }

func (t *Timetable) lastStormStart() time.Time { return t.loadStart().Add(t.Calm + t.Lull) }

// peak is when the last storm's faults are due.
func (t *Timetable) peak() time.Time {
	if t.LastStorm == "sharp" {
		return t.lastStormStart().Add(time.Second / 2)
	}
	return t.lastStormStart().Add(t.Window / 3)
}

// handOver is when the victims' stacks must be asleep, for other machines to wake in the last storm.
func (t *Timetable) handOver() time.Time { return t.lastStormStart().Add(-t.Lull) }

func (t *Timetable) lastStorm() bench.Storm {
	storm := stormOf(t.LastStorm, fmt.Sprintf("%s %d, %s, %s", stormSeries, len(t.Storms)+1, t.LastStorm, withFaults), t.lastStormStart())
	storm.Doom = bench.Doom{Machines: t.victims(), Paused: t.Pause, At: t.peak(), Latest: t.peak().Add(t.Slack)}
	return storm
}

func (t *Timetable) loadStart() time.Time { return t.stormStart(len(t.Storms)) }

func (t *Timetable) loadEnd() time.Time {
	if t.hasLastStorm() {
		return t.lastStorm().Start.Add(t.Window + t.Lull)
	}
	return t.FaultStart(len(t.faults()))
}

func (t *Timetable) end() time.Time { return t.loadEnd().Add(t.Audit + t.EachReplica) }

// FaultStart returns when the i-th fault is due.
func (t *Timetable) FaultStart(i int) time.Time {
	if t.hasLastStorm() {
		return t.peak()
	}
	return t.loadStart().Add(t.Calm + time.Duration(i)*(t.Outage+t.Slack+t.Calm))
}

type fault struct {
	kind  history.Kind
	hosts []string
	start time.Time
}

func (t *Timetable) passingFaults() (all []fault) {
	for _, f := range []fault{
		{kind: history.PowerLoss, hosts: t.PowerLoss}, {kind: history.Isolate, hosts: t.Isolate},
		{kind: history.Pause, hosts: t.Pause},
	} {
		if f.start = t.FaultStart(len(all)); len(f.hosts) > 0 {
			all = append(all, f)
		}
	}
	return all
}

// doom returns the destruction, which has no hosts if none is planned.
func (t *Timetable) doom() fault {
	return fault{history.Wipe, t.Destroy, t.FaultStart(len(t.passingFaults()))}
}

func (t *Timetable) faults() []fault {
	if len(t.Destroy) > 0 {
		return append(t.passingFaults(), t.doom())
	}
	return t.passingFaults()
}

// Print lists what is due when: the Unix time, the seconds from the start, and the event.
func (t *Timetable) Print(w io.Writer) {
	line := func(at time.Time, event ...string) {
		fmt.Fprintf(w, "%d %4.0f %s\n", at.Unix(), at.Sub(t.start()).Seconds(), strings.Join(event, " "))
	}
	line(t.start(), "join")
	line(t.start().Add(t.Make), "register")
	for i := range t.Storms {
		line(t.stormStart(i), t.storm(i).Series)
	}
	line(t.loadStart(), "load")
	if t.hasLastStorm() {
		line(t.lastStormStart(), t.lastStorm().Series)
	}
	for _, f := range t.faults() {
		if line(f.start, string(f.kind), strings.Join(f.hosts, ",")); f.kind != history.Wipe {
			line(f.start.Add(t.Outage), "undo-"+string(f.kind))
		}
	}
	line(t.loadEnd(), "audit")
	line(t.end(), "end-at-latest")
}
