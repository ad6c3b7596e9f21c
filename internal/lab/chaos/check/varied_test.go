package check_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/lab/chaos/check"
	"tidewell/internal/lab/chaos/history"
	"tidewell/internal/lab/chaos/witness"
)

// begin adds an order that lasts from now on.
func (s *script) begin(verb history.Verb, target string, lasts time.Duration) {
	s.Orders = append(s.Orders, &history.Order{Span: history.Span{Start: s.now, End: s.now.Add(lasts)}, Verb: verb, Target: target})
}

// job gives the app 8 s of work, which is done after took, or never if that is zero.
func (s *script) job(took time.Duration, meanwhile ...func()) {
	s.Working = s.Stacks
	c := s.call(witness.HeldJob)
	if c.Lasts = 8 * time.Second; took > 0 {
		s.audit().Jobs = append(s.audit().Jobs, witness.Job{ID: c.ID, TookNanos: int64(took)})
	}
	for _, do := range meanwhile {
		do()
	}
	s.pass(2 * time.Minute)
	s.call(witness.Read)
}

// cutInDrain fails a WebSocket that had been open for a while when a drain began.
func (s *script) cutInDrain(before, after time.Duration) {
	opened := s.now
	s.pass(before)
	s.begin(history.Drain, "n1", time.Minute)
	s.pass(after)
	c := s.send(witness.Read)
	c.Channel, c.Opened = history.WebSocket, opened
}

func (s *script) silenceAfterPause(d time.Duration) {
	s.fault(history.Pause, 12*time.Second, "n0")
	c := s.send(witness.Read)
	c.Error, c.End = "reset", c.Start.Add(12*time.Second+d)
}

func (s *script) callDuringSlowStart() *history.Call {
	s.fault(history.Kill, time.Second, "n0")
	s.Faults[0].Rejoined = s.pass(5 * time.Second).End.Add(time.Second)
	return s.send(witness.Read)
}

// wakeBySlowRequest asks the app to take 3 s, and waits that much longer.
func (s *script) wakeBySlowRequest(longer time.Duration) {
	c := s.call(witness.CacheRead)
	c.Wake, c.Lasts = "image", 3*time.Second
	c.End = s.pass(c.Lasts + longer).End
}

// wakeByUpload sends a body for 3 s, during which the app is restored.
func (s *script) wakeByUpload(restoreMillis string) {
	c := s.call(witness.CacheRead)
	c.Wake, c.UploadTime, c.Timing = "image", 3*time.Second, "web;dur="+restoreMillis+`;desc="image"`
	c.End = s.pass(c.UploadTime).End
}

func (s *script) wakeLateAmongUploads() {
	for range 100 {
		s.wakeByUpload("77.0")
	}
	s.wakeBySlowRequest(600 * time.Millisecond)
}

func (s *script) holdImage(d time.Duration) {
	s.Looks = append(s.Looks, &history.Look{At: s.now.Add(d), Held: []history.Held{{Since: s.now}}})
}

func TestEachViolationOfAVariedLoadIsReported(t *testing.T) {
	for name, test := range map[string]struct {
		play func(*script)
		want string
	}{
		"an append in the place of another": {func(s *script) { s.call(witness.Append).Reply.Count-- }, check.FileOrder},
		"a job on time":                     {func(s *script) { s.job(9 * time.Second) }, ""},
		"a job that a sleep froze unasked":  {func(s *script) { s.job(13 * time.Second) }, check.Jobs},
		"a job that an operator froze":      {func(s *script) { s.job(13*time.Second, func() { s.begin(history.Sleep, stack, time.Second) }) }, ""},
		"a frozen job that was left":        {func(s *script) { s.job(33*time.Second, func() { s.begin(history.Sleep, stack, time.Second) }) }, check.Jobs},
		"a job that was never done":         {func(s *script) { s.job(0) }, check.Jobs},
		"a job that a crash ended":          {func(s *script) { s.job(0, s.crash) }, ""},
		"a job that a crash left asleep":    {func(s *script) { s.job(90*time.Second, s.crash) }, check.Jobs},
		"a job that was done twice": {func(s *script) {
			s.job(9 * time.Second)
			s.audit().Jobs = append(s.audit().Jobs, s.audit().Jobs...)
		}, check.Once},
		"a refusal in a drain": {func(s *script) {
			s.begin(history.Drain, "n1", time.Minute)
			fail(s.send(witness.Read), 503)
		}, check.Planned},
		"a WebSocket cut within its grace":  {func(s *script) { s.cutInDrain(time.Second, 9*time.Second) }, check.Planned},
		"a WebSocket cut after its grace":   {func(s *script) { s.cutInDrain(time.Second, 10*time.Second) }, ""},
		"a WebSocket that began in a drain": {func(s *script) { s.cutInDrain(0, time.Second) }, ""},
		"a request that its own node's stop cut": {func(s *script) {
			c := s.send(witness.Read)
			c.Error, c.End = "EOF", s.pass(time.Second).End
			s.fault(history.Restart, time.Second, "n0")
		}, check.Planned},
		"a cache that a prepared reboot emptied": {func(s *script) {
			s.fault(history.Reboot, time.Second, "n1")
			c := s.call(witness.CacheRead)
			c.Reply.Arrival.Boot, c.Reply.Filling = 2, 2
		}, check.CacheKept},
		"a node that is slow to listen":                     {func(s *script) { s.callDuringSlowStart().Error = "connect: connection refused" }, check.StartTime},
		"a node that is slow to start, and drops a request": {func(s *script) { s.callDuringSlowStart().Error = "EOF" }, check.Outcomes},
		"a node that stops listening as it rejoins": {func(s *script) {
			s.fault(history.Kill, time.Second, "n0")
			s.Faults[0].Rejoined = s.pass(5 * time.Second).End.Add(time.Second)
			s.call(witness.Read)
			s.send(witness.Read).Error = "connect: connection refused"
		}, check.Outcomes},
		"a reboot that could not be prepared": {func(s *script) {
			s.fault(history.Reboot, time.Second, "n1")
			s.begin(history.PrepareReboot, "n1", time.Second)
			s.Orders[0].Error = "timeout"
		}, check.Planned},
		"a refusal by a flooded app": {func(s *script) {
			s.begin(history.Flood, stack, time.Minute)
			fail(s.send(witness.Read), 503)
		}, ""},
		"a refusal beside a flooded app": {func(s *script) {
			s.begin(history.Flood, "other", time.Minute)
			fail(s.send(witness.Read), 503)
		}, check.Undisturbed},
		"a late takeover from a zone": {func(s *script) {
			s.fault(history.PowerLoss, 20*time.Second, "n1", "n2")
			s.Faults[0].Zone = "z1"
			s.refuseFor(11 * time.Second)
		}, check.Takeover},
		"a request that ended with a pause":  {func(s *script) { s.silenceAfterPause(time.Second) }, ""},
		"a request that a resumed node left": {func(s *script) { s.silenceAfterPause(33 * time.Second) }, check.Ends},
		"a quick wake by a slow request":     {func(s *script) { s.wakeBySlowRequest(100 * time.Millisecond) }, ""},
		"a late wake by a slow request":      {func(s *script) { s.wakeBySlowRequest(600 * time.Millisecond) }, check.WakeTime},
		"a quick wake by an upload":          {func(s *script) { s.wakeByUpload("77.0") }, ""},
		"a late wake by an upload":           {func(s *script) { s.wakeByUpload("2000.0") }, check.WakeTime},
		"a late wake among uploads":          {(*script).wakeLateAmongUploads, check.WakeTime},
		"an image that is being copied":      {func(s *script) { s.holdImage(time.Second) }, ""},
		"an image that stays open":           {func(s *script) { s.holdImage(time.Minute) }, check.LetGo},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript()
			test.play(s)
			require.Equal(t, test.want, strings.Join(check.Run(s.Run).Broken(), " "))
		})
	}
}

func TestAMissedDeadlineNamesThePressureAndStillCounts(t *testing.T) {
	s := newScript()
	s.crash()
	c := fail(s.send(witness.Append), 503)
	c.End = s.now.Add(5 * time.Second)
	s.Pressures = []*history.Pressure{{Span: history.Span{Start: c.Start, End: c.Start.Add(time.Second)}, Disk: 800 * time.Millisecond}}
	var report strings.Builder
	check.Run(s.Run).Print(&report, 1)
	require.Contains(t, report.String(), "too late [starved for 800ms of 5.1s]")
}
