//go:build faults

package failpoint

import (
	"io"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"
)

var (
	armedDir = os.Getenv("TIDEWELL_FAILPOINTS")
	removed  = Guard(os.Getenv("TIDEWELL_SABOTAGE"))
)

// Hit marks a named step. A test arms it for one hit by writing an action to
// $TIDEWELL_FAILPOINTS/PID.STEP, which is renamed to PID.STEP.hit when it fires.
// The actions are "kill" and "stop", for the whole process, and "wait", which
// holds this step alone until the test removes the .hit file. "delay DURATION" is not
// renamed: it holds every hit for that long, or until the test removes it. "after N ACTION" lets N hits pass first.
func Hit(step string) {
	if armedDir == "" {
		return
	}
	armed := filepath.Join(armedDir, strconv.Itoa(os.Getpid())+"."+step)
	action, err := os.ReadFile(armed)
	if text, ok := strings.CutPrefix(string(action), "delay "); ok {
		delay, _ := time.ParseDuration(text)
		holdWhileExists(armed, delay)
		return
	}
	if text, ok := strings.CutPrefix(string(action), "after "); ok {
		count, then, _ := strings.Cut(text, " ")
		if n, _ := strconv.ParseInt(count, 10, 64); countHit(armed) <= n {
			return
		}
		action = []byte(then)
	}
	if err != nil || os.Rename(armed, armed+".hit") != nil {
		return
	}
	switch strings.TrimSpace(string(action)) {
	case "kill":
		_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
		select {}
	case "stop":
		_ = syscall.Kill(os.Getpid(), syscall.SIGSTOP)
		time.Sleep(50 * time.Millisecond) // the signal may reach this thread last
	case "wait":
		holdWhileExists(armed+".hit", math.MaxInt64)
	}
}

// HitFor is Hit for a step of one app, which a test can also arm for that app alone, as STEP@APP.
func HitFor(app, step string) {
	Hit(step)
	Hit(step + "@" + app)
}

// countHit returns which hit this is since the step was armed. PID.STEP.count has a byte for each.
func countHit(armed string) int64 {
	file, err := os.OpenFile(armed+".count", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return 0
	}
	defer file.Close()
	_, _ = file.WriteString(".")
	count, _ := file.Seek(0, io.SeekCurrent)
	return count
}

func holdWhileExists(path string, limit time.Duration) {
	for began := time.Now(); time.Since(began) < limit; time.Sleep(time.Millisecond) {
		if _, err := os.Stat(path); err != nil {
			return
		}
	}
}

// Removed reports whether a test took the guard out.
func Removed(g Guard) bool { return g == removed }

// DelayWithout waits if a test took the guard out.
func DelayWithout(g Guard, delay time.Duration) {
	if Removed(g) {
		time.Sleep(delay)
	}
}

// Overslept returns how much longer than it was a test makes each sleep seem, by $TIDEWELL_OVERSLEPT.
func Overslept() time.Duration {
	extra, _ := time.ParseDuration(os.Getenv("TIDEWELL_OVERSLEPT"))
	return extra
}

// Paged reports whether a test has every part paged, as if it were too large to load whole, by $TIDEWELL_PAGED.
func Paged() bool { return os.Getenv("TIDEWELL_PAGED") != "" }

// AtMost returns a long time, unless a test has cut it by $TIDEWELL_AT_MOST_NAME.
func AtMost(name string, usual time.Duration) time.Duration {
	if limit, err := time.ParseDuration(os.Getenv("TIDEWELL_AT_MOST_" + name)); err == nil {
		return min(limit, usual)
	}
	return usual
}
