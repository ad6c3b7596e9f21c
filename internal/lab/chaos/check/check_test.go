package check_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/lab/chaos/check"
	"tidewell/internal/lab/chaos/history"
	"tidewell/internal/lab/chaos/witness"
)

const stack = "shop"

// script builds a record in which all promises hold, for a test to spoil.
type script struct {
	*history.Run
	now                          history.Time
	count, last, cached, filling int64
	release                      string
}

func newScript() *script {
	s := &script{Run: &history.Run{Audits: map[string]*history.Audit{stack: {}}}, filling: 1, release: "a"}
	s.Stacks = []string{stack}
	for _, op := range []witness.Op{witness.Write, witness.Read, witness.Write, witness.CacheWrite, witness.CacheWrite, witness.Append} {
		s.call(op)
	}
	return s
}

func (s *script) audit() *history.Audit { return s.Audits[stack] }

func (s *script) pass(d time.Duration) history.Span {
	span := history.Span{Start: s.now + 1, End: s.now.Add(d)}
	s.now = span.End
	return span
}

// send adds a request that has no outcome yet.
func (s *script) send(op witness.Op) *history.Call {
	c := &history.Call{Span: s.pass(100 * time.Millisecond), Stack: stack, Node: "n0", Request: witness.Request{ID: int64(len(s.Calls) + 1), Op: op}}
	s.Calls = append(s.Calls, c)
	return c
}

// call adds a request that a sound stack answers.
func (s *script) call(op witness.Op) *history.Call {
	c := s.send(op)
	c.Status, c.Reply = 200, &witness.Reply{Arrival: witness.Arrival{Serial: c.ID, ID: c.ID}, Release: s.release}
	switch op {
	case witness.Write:
		s.count, s.last = s.count+1, c.ID
		s.audit().Rows = append(s.audit().Rows, witness.Row{ID: c.ID, Count: s.count})
	case witness.CacheWrite:
		s.cached++
	case witness.Append:
		s.audit().Appended = append(s.audit().Appended, c.ID)
		c.Reply.Count = int64(len(s.audit().Appended))
	}
	if op.UsesDB() {
		c.Reply.Count, c.Reply.Last = s.count, s.last
	} else if op.UsesCache() {
		c.Reply.Count, c.Reply.Filling = s.cached, s.filling
	}
	return c
}

// fail turns the answer into one of the proxy's own.
func fail(c *history.Call, status int) *history.Call {
	c.Status, c.Reply, c.Outcome = status, nil, "unknown"
	if status == 503 {
		c.Outcome, c.RetryAfter = "refused", true
	}
	return c
}

// fault adds one that lasts from now on.
func (s *script) fault(kind history.Kind, lasts time.Duration, nodes ...string) {
	s.Faults = append(s.Faults, &history.Fault{Span: history.Span{Start: s.now, End: s.now.Add(lasts)}, Kind: kind, Nodes: nodes})
}

// breakOffByRestart adds a request that is two seconds old when another node is told to stop, and fails so long after that.
func (s *script) breakOffByRestart(op witness.Op, after time.Duration) {
	c := fail(s.send(op), 502)
	s.pass(2 * time.Second)
	s.fault(history.Restart, time.Minute, "n1")
	c.End = s.pass(after).End
}

func (s *script) crash() { s.fault(history.Kill, time.Minute, "n1") }

func (s *script) log(arrivals ...witness.Arrival) {
	s.Arrivals = append(s.Arrivals, &history.Arrivals{Stack: stack, Seen: arrivals})
}

func (s *script) deploy(release string) {
	s.Orders = append(s.Orders, &history.Order{Span: s.pass(time.Second), Verb: history.Deploy, Target: stack, Release: release})
}

func (s *script) bootAfterDeployBesideFault(via, failure string) {
	s.Replicas = map[string][]string{stack: {"n0", "n1", "n3"}}
	s.fault(history.Kill, 20*time.Second, "n2")
	s.deploy("b")
	s.Orders[0].Via, s.Orders[0].Error = via, failure
	s.call(witness.Read).Reply.Arrival.Boot++
}

func (s *script) backUp(count, rows int64) {
	saved := &history.Saved{Counts: map[int64]int64{0: count}, Rows: map[int64]int64{0: rows}}
	s.Orders = append(s.Orders, &history.Order{Span: s.pass(time.Second), Verb: history.Backup, Target: stack, Saved: saved})
}

// move sends the stack to n1 after a rest.
func (s *script) move() *history.Order {
	s.pass(2 * time.Second)
	o := &history.Order{Span: s.pass(time.Second), Verb: history.Move, Target: stack, To: "n1", Home: "n1"}
	s.Orders = append(s.Orders, o)
	return o
}

func (s *script) refuseFor(d time.Duration) {
	for until := s.now.Add(d); s.now < until; {
		fail(s.send(witness.Read), 503)
	}
	s.call(witness.Read)
}

func (s *script) wakeSlowlyOnceIn(wakes int) {
	for range wakes {
		s.call(witness.CacheRead).Wake = "image"
	}
	s.Calls[len(s.Calls)-1].End = s.pass(time.Second).End
}

// sleepThroughCrash leaves the stack alone for a while before a node crashes, and then reads the cache.
func (s *script) sleepThroughCrash(alone time.Duration) *history.Call {
	s.pass(alone)
	s.crash()
	s.pass(10 * time.Second)
	return s.call(witness.CacheRead)
}

func TestEachViolationIsReportedUnderItsPromise(t *testing.T) {
	broken := func(promises ...string) []string { return promises }
	for name, test := range map[string]struct {
		play func(*script)
		want []string
	}{
		"a sound run":                        {func(*script) {}, nil},
		"a lost row":                         {func(s *script) { s.audit().Rows = s.audit().Rows[:1] }, broken(check.Durable)},
		"a lost append":                      {func(s *script) { s.audit().Appended = nil }, broken(check.Durable)},
		"a damaged row":                      {func(s *script) { s.audit().Rows[0].Damaged = true }, broken(check.Durable)},
		"no audit":                           {func(s *script) { s.Audits = nil }, broken(check.Durable)},
		"a write that a full volume dropped": {func(s *script) { s.call(witness.Fill).Reply.Dropped = "a row" }, broken(check.FullVolumes)},
		"a stale read": {func(s *script) {
			c := s.call(witness.Read)
			c.Reply.Count, c.Reply.Last = 1, 1
		}, broken(check.Linearizable)},
		"a read of a write that was later undone": {func(s *script) {
			s.crash()
			fail(s.call(witness.Write), 502)
			s.call(witness.Read)
			s.audit().Rows = s.audit().Rows[:2]
		}, broken(check.Linearizable)},
		"an unanswered write that took effect": {func(s *script) {
			s.crash()
			fail(s.call(witness.Write), 502)
			s.call(witness.Read)
		}, nil},
		"many reads and writes held by one wake": {func(s *script) {
			var held []*history.Call
			for i := range 400 {
				held = append(held, s.call([]witness.Op{witness.Read, witness.Read, witness.Read, witness.Write}[i%4]))
			}
			for i, c := range held {
				c.Start, c.End, c.Wake = s.now-history.Time(i), s.now.Add(time.Millisecond), "image"
			}
		}, nil},
		"two writers": {func(s *script) {
			s.count--
			s.call(witness.Write)
		}, broken(check.Linearizable, check.OneWriter)},
		"a request that arrived twice": {func(s *script) { s.log(witness.Arrival{Boot: 2, ID: 2}) }, broken(check.Once)},
		"a refused request in a fenced copy's log": {func(s *script) {
			s.crash()
			s.log(witness.Arrival{Boot: 2, ID: fail(s.send(witness.Read), 503).ID})
		}, broken(check.Refusal)},
		"a refused write that took effect": {func(s *script) {
			s.crash()
			fail(s.call(witness.Write), 503)
		}, broken(check.Refusal)},
		"a write that took effect after a 504 that invited a retry": {func(s *script) {
			s.crash()
			fail(s.call(witness.Write), 504).RetryAfter = true
		}, broken(check.Refusal)},
		"a late refusal": {func(s *script) {
			s.crash()
			fail(s.send(witness.Append), 503).End = s.now.Add(5 * time.Second)
		}, broken(check.RefusalTime)},
		"a late refusal from a paused proxy": {func(s *script) {
			s.fault(history.Pause, 5*time.Second, "n0")
			fail(s.send(witness.Append), 503).End = s.now.Add(5 * time.Second)
		}, nil},
		"silence from a proxy that is only cut off": {func(s *script) {
			s.fault(history.Partition, time.Minute, "n0")
			s.send(witness.Read).Error = "timeout"
		}, broken(check.Outcomes)},
		"a failure without a fault": {func(s *script) { fail(s.send(witness.Read), 502) }, broken(check.Undisturbed)},
		"an older cache value":      {func(s *script) { s.call(witness.CacheRead).Reply.Count-- }, broken(check.CacheOrder)},
		"a cache that was emptied by a crash": {func(s *script) {
			s.crash()
			s.filling, s.cached = 9, 0
			s.call(witness.CacheRead)
		}, nil},
		"a durable cache that was emptied by a crash": {func(s *script) {
			s.crash()
			s.DurableCaches, s.filling, s.cached = true, 9, 0
			s.call(witness.CacheRead)
		}, broken(check.CacheDurable)},
		"a durable cache that lost its last write in a crash": {func(s *script) {
			s.crash()
			s.DurableCaches = true
			s.call(witness.CacheRead).Reply.Count--
		}, broken(check.CacheOrder)},
		"a cache that was emptied by nothing": {func(s *script) {
			s.filling, s.cached = 9, 0
			s.call(witness.CacheRead)
		}, broken(check.CacheKept)},
		"a cache that came back after it was emptied": {func(s *script) {
			s.crash()
			s.call(witness.CacheRead).Reply.Filling = 9
			s.call(witness.CacheRead)
		}, broken(check.CacheOrder)},
		"an app that was booted by nothing": {func(s *script) { s.call(witness.Read).Reply.Arrival.Boot++ }, broken(check.MemoryKept)},
		"an app that was booted by a deploy": {func(s *script) {
			s.deploy("b")
			s.release = "b"
			s.call(witness.Read).Reply.Arrival.Boot++
		}, nil},
		"a sleeping stack that a crash spared":    {func(s *script) { s.sleepThroughCrash(7 * time.Second) }, nil},
		"a sleeping app that a crash booted":      {func(s *script) { s.sleepThroughCrash(7*time.Second).Reply.Arrival.Boot++ }, broken(check.Standby)},
		"a sleeping cache that a crash emptied":   {func(s *script) { s.sleepThroughCrash(7*time.Second).Reply.Filling++ }, broken(check.Standby)},
		"a crash before the standby had its copy": {func(s *script) { s.sleepThroughCrash(time.Second).Reply.Arrival.Boot++ }, nil},
		"a tunnel that failed without a fault":    {func(s *script) { s.send(witness.Read).Channel = history.Tunnel }, broken(check.Undisturbed)},
		"a deploy that failed without a fault": {func(s *script) {
			s.deploy("b")
			s.Orders[0].Error = "timeout"
		}, broken(check.Orders)},
		"an image that ran twice": {func(s *script) { s.call(witness.Read).Reply.Arrival.Serial = 1 }, broken(check.Images)},
		"wrong memory":            {func(s *script) { s.call(witness.Read).Reply.Damage = "zeros" }, broken(check.Images)},
		"a replaced release": {func(s *script) {
			s.deploy("a")
			s.deploy("b")
			s.call(witness.Read)
		}, broken(check.Releases)},
		"a WebSocket that outlives a deploy": {func(s *script) {
			s.deploy("a")
			opened := s.now
			s.deploy("b")
			c := s.call(witness.Read)
			c.Channel, c.Opened = history.WebSocket, opened
		}, nil},
		"a new WebSocket to a replaced release": {func(s *script) {
			s.deploy("a")
			s.deploy("b")
			s.call(witness.Read).Channel = history.WebSocket
		}, broken(check.Releases)},
		"a WebSocket that outlives the old release's time": {func(s *script) {
			s.deploy("a")
			opened := s.now
			s.deploy("b")
			s.pass(31 * time.Second)
			c := s.call(witness.Read)
			c.Channel, c.Opened = history.WebSocket, opened
		}, broken(check.Releases)},
		"an app that boots again after its deploy's entry was lost": {func(s *script) { s.bootAfterDeployBesideFault("n2", "timeout") }, nil},
		"an app that boots after a deploy that failed by itself":    {func(s *script) { s.bootAfterDeployBesideFault("n0", "timeout") }, broken(check.MemoryKept)},
		"an app that boots while other stacks' nodes are away":      {func(s *script) { s.bootAfterDeployBesideFault("n2", "") }, broken(check.MemoryKept)},
		"an app that boots after a deploy whose entry's clock jumped": {func(s *script) {
			s.bootAfterDeployBesideFault("n2", "timeout")
			s.Faults[0].Kind = history.ClockJump
		}, broken(check.MemoryKept, check.Orders)},
		"a move that another platform cannot take": {func(s *script) {
			o := s.move()
			o.Error, o.Unlike = "the images cannot run there", true
		}, nil},
		"a move that the same platform cannot take": {func(s *script) { s.move().Error = "the images cannot run there" }, broken(check.Moves)},
		"a move to another platform that failed for nothing": {func(s *script) {
			o := s.move()
			o.Error, o.Unlike = "timeout", true
		}, broken(check.Moves)},
		"a drain that left a replica": {func(s *script) {
			s.Orders = append(s.Orders, &history.Order{Verb: history.Drain, Target: "n0", Left: s.Stacks})
		}, broken(check.Drains)},
		"a move":                         {func(s *script) { s.move() }, nil},
		"a move that went nowhere":       {func(s *script) { s.move().Home = "n0" }, broken(check.Moves)},
		"a move that failed for nothing": {func(s *script) { s.move().Error = "timeout" }, broken(check.Moves)},
		"a move that a request cancelled": {func(s *script) {
			o := s.move()
			o.Error, o.End = "cancelled", s.call(witness.Read).End
		}, nil},
		"a move that emptied the cache": {func(s *script) {
			s.move()
			s.call(witness.CacheRead).Reply.Filling++
		}, broken(check.CacheKept)},
		"a due time called twice": {func(s *script) {
			s.log(witness.Arrival{Boot: 2, Due: 60}, witness.Arrival{Boot: 3, Due: 60})
		}, broken(check.ScheduleOnce)},
		"a due time never called": {func(s *script) {
			s.Scheduled = s.Stacks
			s.pass(80 * time.Second)
			s.call(witness.Read)
		}, broken(check.ScheduleKept)},
		"a stack that slept":       {func(s *script) { s.pass(time.Minute); s.call(witness.Read).Wake = "image" }, nil},
		"a stack that never slept": {func(s *script) { s.pass(time.Minute); s.call(witness.Read) }, broken(check.Sleeps)},
		"one slow wake in 99":      {func(s *script) { s.wakeSlowlyOnceIn(99) }, broken(check.WakeTime)},
		"one slow wake in 100":     {func(s *script) { s.wakeSlowlyOnceIn(100) }, nil},
		"a refusal during a restart": {func(s *script) {
			s.fault(history.Restart, time.Minute, "n1")
			fail(s.send(witness.Read), 503)
		}, broken(check.Planned)},
		"a request that a restart broke off": {func(s *script) {
			s.fault(history.Restart, time.Minute, "n1")
			fail(s.send(witness.Read), 502)
		}, broken(check.Restarts, check.Planned)},
		"a fill that a restart broke off after its grace": {func(s *script) { s.breakOffByRestart(witness.Fill, 10100*time.Millisecond) }, nil},
		"a fill of over 10 s that a restart broke off within its grace": {func(s *script) {
			s.breakOffByRestart(witness.Fill, 9900*time.Millisecond)
		}, broken(check.Restarts, check.Planned)},
		"a read that hung through a restart's grace": {func(s *script) {
			s.breakOffByRestart(witness.Read, 10100*time.Millisecond)
		}, broken(check.Restarts, check.Planned)},
		"a request that was open when a link was cut": {func(s *script) {
			s.fault(history.CutLink, time.Minute, "n0", "n1")
			fail(s.send(witness.Read), 502)
		}, nil},
		"a request that found no way around a cut link": {func(s *script) {
			s.fault(history.CutLink, time.Minute, "n0", "n1")
			s.pass(10 * time.Second)
			fail(s.send(witness.Read), 503)
		}, broken(check.Detours)},
		"a takeover in time": {func(s *script) { s.crash(); s.refuseFor(9 * time.Second) }, nil},
		"a late takeover":    {func(s *script) { s.crash(); s.refuseFor(11 * time.Second) }, broken(check.Takeover)},
		"a late takeover that ran into the loss of the quorum": {func(s *script) {
			s.crash()
			s.refuseFor(15 * time.Second)
			s.fault(history.Partition, time.Second, "n1", "n2")
			s.Faults[1].Start = s.now.Add(-time.Second)
		}, broken(check.Takeover)},
		"a wait for one of two nodes": {func(s *script) {
			s.crash()
			s.fault(history.Pause, 20*time.Second, "n2")
			s.refuseFor(25 * time.Second)
		}, nil},
		"a late takeover during a jump of another node's clock": {func(s *script) {
			s.crash()
			s.fault(history.ClockJump, 20*time.Second, "n2")
			s.refuseFor(25 * time.Second)
		}, broken(check.Takeover)},
		"a late takeover while other stacks' nodes are away": {func(s *script) {
			s.Replicas = map[string][]string{stack: {"n0", "n1", "n3"}}
			s.fault(history.Partition, 20*time.Second, "n1", "n2")
			s.refuseFor(25 * time.Second)
		}, broken(check.Takeover)},
		"a cache emptied while other stacks' nodes are away": {func(s *script) {
			s.Replicas = map[string][]string{stack: {"n0", "n1", "n3"}}
			s.fault(history.Kill, 20*time.Second, "n2")
			s.cached, s.filling = 0, 2
			s.call(witness.CacheWrite)
		}, broken(check.CacheKept)},
		"a cache emptied by a fault that spared its stack": {func(s *script) {
			s.crash()
			s.Faults[0].Spared = []string{stack}
			s.cached, s.filling = 0, 2
			s.call(witness.CacheWrite)
		}, broken(check.CacheKept)},
		"a refusal by a node that is slow to start": {func(s *script) {
			s.fault(history.Kill, time.Second, "n0")
			s.Faults[0].Rejoined = s.pass(time.Minute).End.Add(time.Second)
			fail(s.send(witness.Read), 503)
		}, nil},
		"a whole backup":              {func(s *script) { s.backUp(2, 2) }, nil},
		"a backup that lacks a write": {func(s *script) { s.backUp(1, 1) }, broken(check.Backups)},
		"a backup of two moments":     {func(s *script) { s.backUp(3, 2) }, broken(check.Backups)},
		"an answer from a domain's former app": {func(s *script) {
			s.Orders = append(s.Orders, &history.Order{Verb: history.Point, Release: "b", Answered: []string{"b", "a"}})
		}, broken(check.Names)},
		"a wait for a quorum": {func(s *script) {
			s.fault(history.Partition, 20*time.Second, "n1", "n2")
			s.refuseFor(25 * time.Second)
		}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript()
			test.play(s)
			require.Equal(t, test.want, check.Run(s.Run).Broken())
		})
	}
}
