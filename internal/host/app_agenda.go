package host

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"tidewell/internal/app"
	"tidewell/internal/damage"
	"tidewell/internal/host/sandbox"
)

const (
	// An app writes times to files in wishFolder, in its /tmp, whose names begin with holdFile or wakeFile.
	wishFolder, holdFile, wakeFile = "tidewell", "awake-until", "wake-at"
	// So many files are read, and so many of their holds are sealed.
	maxWishes, maxHolds = 10_000, 1000
	// shortestSleep is the least that a sleep is worth. It is well within the life of a job's lock.
	shortestSleep = 10 * time.Second
	// failedSleep is how long an app sleeps that has work left and does not boot.
	failedSleep = time.Hour
	// queuesTimeout is ample for a scan of a full cache.
	queuesTimeout = 20 * time.Second
)

// agenda is the work that an app has in hand or ahead, by its own word and by its queues.
type agenda struct {
	held, job string      // why it must stay awake
	wakes     []time.Time // when it must be awake
	read      []app.Part  // the parts whose queues are read again at the freeze
	cache     cacheLook

	wishes
	wishesRead bool
}

func (a *appPart) agenda(ctx context.Context, running map[app.Part]*process) (found agenda) {
	found = a.queuedWork(ctx, running) // first, as a job that ends during that read may leave a wish
	if proc := running[app.Web]; proc != nil {
		found.addWishes(proc)
		a.in.mu.Lock()
		found.job = cmp.Or(a.in.release.WhyAwake(), found.job)
		a.in.mu.Unlock()
	}
	return found
}

func (a *agenda) addWishes(proc *process) {
	scratch, err := proc.cell.OpenDir(sandbox.TempDir)
	if a.missed(err) || err != nil {
		return // it has just ended
	}
	defer scratch.Close()
	folder, err := scratch.OpenFile(wishFolder, os.O_RDONLY|unix.O_DIRECTORY, 0)
	if a.wishesRead = true; a.missed(err) || err != nil {
		return // as in most apps
	}
	defer folder.Close()
	names, err := folder.Readdirnames(maxWishes + 1)
	if a.missed(err); len(names) > maxWishes {
		a.held = fmt.Sprintf("%s has over %d files, too many to read: remove those whose time has passed", path.Join(sandbox.TempDir, wishFolder), maxWishes)
		a.wishesRead = false
		return
	}
	a.holds = map[int64]time.Duration{}
	for _, name := range names {
		holds, file := strings.HasPrefix(name, holdFile), path.Join(wishFolder, name)
		if !holds && !strings.HasPrefix(name, wakeFile) {
			continue
		}
		text, err := readNote(scratch, file)
		named, ok := parseMoment(text)
		at := named
		if holds {
			at = proc.in.web.holdEnd(named)
		}
		switch {
		case a.missed(err):
		case text == "" && isBeingWritten(scratch, file): // a shell empties it first
			a.held = "the app is writing " + path.Join(sandbox.TempDir, file)
		case !ok:
			proc.in.log.Printf("%q is ignored: write a Unix time in seconds, or one such as 2030-01-31T12:00:00Z", path.Join(sandbox.TempDir, file))
		case holds && time.Until(at) <= 0, proc.in.web.hadTimeSince(at):
		case holds:
			if len(a.holds) < maxHolds {
				a.holds[named.UnixMilli()] = time.Until(at)
			}
			a.held = "the app holds sleep off until " + at.UTC().Format(time.RFC3339)
		default:
			a.wakes, a.wakeMilli = append(a.wakes, at), min(cmp.Or(a.wakeMilli, math.MaxInt64), at.UnixMilli())
		}
	}
}

// missed reports whether a read failed through no fault of the app's. What was not read may be a wish.
func (a *agenda) missed(err error) bool {
	if !damage.IsShortage(err) {
		return false
	}
	a.held, a.wishesRead = "the app's wishes could not be read: "+err.Error(), false
	return true
}

func isBeingWritten(dir *os.Root, name string) bool {
	info, err := dir.Stat(name)
	return err == nil && time.Since(info.ModTime()).Abs() < shortestSleep
}

func parseMoment(text string) (_ time.Time, ok bool) {
	const tooLate = 1e11 // a number must be in milliseconds, and a date means never
	if seconds, err := strconv.ParseFloat(text, 64); err == nil {
		return time.UnixMilli(int64(seconds * 1000)), seconds >= 0 && seconds < tooLate
	}
	at, err := time.Parse(time.RFC3339, text)
	return time.UnixMilli(min(at.UnixMilli(), tooLate*1000)), err == nil
}

func (a agenda) busy() string {
	switch {
	case a.held != "":
		return a.held
	case a.job == "" && slices.ContainsFunc(a.wakes, func(at time.Time) bool { return time.Until(at) < shortestSleep }):
		return "work is due in a moment"
	}
	return a.job
}

// NextWake says when a stack that sleeps now must wake, or zero. Call it before Freeze. earlier is its
// answer for the last sleep, or zero. That stands until the app has taken it back or has been awake for it.
func (in *Instance) NextWake(ctx context.Context, earlier time.Time) time.Time {
	web := in.Parts()[app.Web] // first, as the wishes of an app that comes up later are not read
	began := time.Now()
	a, soon := in.web.agenda(ctx, in.running()), time.Now().Add(shortestSleep)
	in.mu.Lock()
	in.web.wishes = a.wishes
	in.web.lastLook = lastLook{}
	if a.job == "" && !in.release.SleepAnyway {
		in.web.lastLook = lastLook{read: a.read, cache: a.cache, patience: time.Second + 2*time.Since(began)}
	}
	runsUnasked, unseen := in.release.RunsUnasked(), in.release.StaysAwake() || in.release.HasTimedWork() && web.State != app.Awake
	in.mu.Unlock()
	if a.job != "" || a.held != "" { // only a sleep on order comes here, or one that waited long for its turn
		a.wakes = append(a.wakes, soon)
	}
	if unseen && !web.Ready.IsZero() { // it has just crashed, if it does not run
		a.wakes = append(a.wakes, soon)
	}
	if !earlier.IsZero() && in.web.wakeStands(earlier, web, a.wishesRead) {
		a.wakes = append(a.wakes, earlier)
	}
	if missed := !earlier.IsZero() && time.Until(earlier) <= 0; web.Failure != "" && (missed || runsUnasked) {
		a.wakes = append(a.wakes, time.Now().Add(failedSleep))
	}
	if len(a.wakes) == 0 {
		return time.Time{}
	}
	for i, at := range a.wakes {
		if time.Until(at) <= 0 { // it would ring at once, or not at all if it has rung before
			a.wakes[i] = soon
		}
	}
	return slices.MinFunc(a.wakes, time.Time.Compare)
}

// wakeStands reports whether the app may still want the wake that its last seal names.
func (a *appPart) wakeStands(at time.Time, web PartStatus, wishesRead bool) bool {
	hasRun := web.State == app.Awake && a.hadTimeSince(web.Ready)
	switch {
	case time.Until(at) > 0:
		stopping := a.in.spec.Renewing != nil && a.in.spec.Renewing()                           // it may have been woken only for that
		hadFile := at.Sub(time.UnixMilli(a.in.spec.Sealed.WishedWakeMilli)).Abs() < time.Second // so it needs no time to ask again
		hasSpoken := hasRun || hadFile && web.State == app.Awake
		return !hasSpoken || web.Origin != FromImage || !wishesRead || stopping
	case web.State == app.Stopped && !web.Asked.IsZero(): // it has failed, and is not woken again so soon
		return false
	}
	return !hasRun || !a.hadTimeSince(at)
}

// hadTimeSince reports whether an app that was awake from then on has had its chance to act.
func (a *appPart) hadTimeSince(then time.Time) bool {
	a.in.mu.Lock()
	defer a.in.mu.Unlock()
	return time.Since(then) >= min(cmp.Or(a.in.release.Idle, app.DefaultIdle), shortestSleep)
}
