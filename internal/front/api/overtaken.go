package api

import (
	"cmp"
	"errors"
	"maps"
	"net/http"
	"slices"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/app/procfile"
	"tidewell/internal/front/client"
	"tidewell/internal/stack"
)

// readOrder fills in change.Outset, and Began by this node's clock, if the caller gives them. See journal/design/order-of-changes.md.
func readOrder(call stackCall, change *client.Change) (err error) {
	query := call.URL.Query()
	if change.Outset, err = client.ParseOutset(query.Get("outset")); err != nil {
		return badRequest(err)
	}
	if given := query.Get("age"); given != "" {
		age, err := time.ParseDuration(given)
		if err != nil || age < 0 {
			return failure(http.StatusBadRequest, "age is %.40q: give the time since the deploy began, such as 90s", given)
		}
		change.Began = time.Now().Add(-age) // which is too late by the time that the call was under way
	}
	if seen := time.UnixMilli(change.Outset.UnixMS).Add(-change.Outset.Late); change.Outset.UnixMS != 0 && seen.Before(cmp.Or(change.Began, time.Now())) {
		change.Began = seen
	}
	return nil
}

// askToWait has a caller that orders its change try again, since the one that began last is to stay.
func askToWait(change client.Change, err error) error {
	if errors.Is(err, stack.ErrDeploying) && change.Rollback < 0 {
		return failure(http.StatusConflict, "%s, so it is unclear which release is the one before: name the one to go back to", client.AppIsBusy)
	} else if errors.Is(err, stack.ErrDeploying) && !change.Began.IsZero() {
		return failure(http.StatusTooManyRequests, "%s; try again when it has ended", client.AppIsBusy)
	}
	return err
}

// stampOrder notes in a release when its change began.
func stampOrder(next *app.Release, change client.Change, current app.Release) {
	next.BeganUnixMS, next.BeganFrom = cmp.Or(change.Began, time.Now()).UnixMilli(), 0
	if next.Named = namedBy(change); change.Began.IsZero() {
		next.BeganFrom = current.Version
	} else if change.Outset.Late == 0 {
		next.BeganFrom = change.Outset.Version
	}
	if change.Code != nil || change.Rollback != 0 {
		next.OrderedUnixMS = next.BeganUnixMS
	}
}

// beganAfter reports whether the change behind a release began after this one. The log tells, unless both began from one release. Then the
// home's clock does, but a time that is still to come is from a clock that was ahead, and would bar every change until then.
func beganAfter(r app.Release, beganUnixMS int64, change client.Change, now time.Time) bool {
	if seen := change.Outset; seen.UnixMS != 0 && seen.Late == 0 && r.Version <= seen.Version {
		return false
	} else if seen.UnixMS != 0 && seen.Version < r.BeganFrom && r.BeganFrom < r.Version { // a fork's first release has its parent's numbers
		return true
	}
	return !change.Began.IsZero() && change.Began.UnixMilli() < beganUnixMS && beganUnixMS <= now.UnixMilli()
}

// checkNotOvertaken keeps a slow deploy from replacing code that was chosen after it began, and a slow rollback from undoing anything.
func checkNotOvertaken(change client.Change, releases []app.Release, now time.Time) error {
	if len(releases) == 0 {
		return nil
	}
	current := releases[len(releases)-1]
	if change.IsFirst {
		return failure(http.StatusConflict, "this deploy was to set up a new app, but another has made the app meanwhile, which stays at v%d: deploy again to replace it", current.Version)
	}
	chooser := releases[slices.IndexFunc(releases, func(r app.Release) bool { return r.OrderedUnixMS == current.OrderedUnixMS })]
	if chooser.BeganUnixMS != chooser.OrderedUnixMS { // it is no longer kept
		chooser.BeganFrom = 0
	}
	isLater := func(r app.Release) bool { return beganAfter(r, r.BeganUnixMS, change, now) }
	if (change.Code != nil || change.Rollback != 0) && beganAfter(chooser, chooser.OrderedUnixMS, change, now) || change.Rollback != 0 && slices.ContainsFunc(releases, isLater) {
		return failure(http.StatusConflict, "another deploy, rollback or change that began after this one has ended first, so the app stays at v%d: try again to replace it", current.Version)
	} else if change.Rollback < 0 && !beganFrom(current, change) {
		return failure(http.StatusConflict, "the app has got v%d since this rollback began, so it is unclear which release is the one before: name the one to go back to", current.Version)
	}
	return nil
}

// beganFrom reports whether a release was current already as a change began. Its time is kept to the second.
func beganFrom(current app.Release, change client.Change) bool {
	if seen := change.Outset; seen.UnixMS != 0 && (seen.Late == 0 || seen.Version != current.Version) {
		return seen.Version == current.Version
	}
	return change.Began.IsZero() || current.Created.Unix() <= change.Began.Unix()
}

// checkUndoesNothing refuses a change to what a later one has set, and lists of folders that were worked out from those of an earlier release.
func checkUndoesNothing(change client.Change, releases []app.Release, next app.Release, now time.Time) error {
	for i := 1; i < len(releases); i++ {
		before, r, current := releases[i-1], releases[i], releases[len(releases)-1]
		var undone []string
		if beganAfter(r, r.BeganUnixMS, change, now) {
			own := differences(current, next)
			undone = slices.DeleteFunc(append(differences(before, r), r.Named...), func(name string) bool { return !slices.Contains(own, name) })
		} else if change.Outset.UnixMS != 0 && r.Version > change.Outset.Version && change.Persist != nil {
			undone = slices.Concat(undoneFolders(before.Persist, r.Persist, current.Persist, next.Persist), undoneFolders(before.Scratch, r.Scratch, current.Scratch, next.Scratch))
		}
		if len(undone) > 0 {
			return failure(http.StatusConflict, "another deploy or change has set %s since this one began, so the app stays at v%d: try again if it is to be changed", undone[0], current.Version)
		}
	}
	return nil
}

// undoneFolders returns those that one change has added or removed, and that the next would put back as they were.
func undoneFolders(before, after, current, next []string) []string {
	return slices.DeleteFunc(slices.Concat(before, after), func(folder string) bool {
		has := func(list []string) bool { return slices.Contains(list, folder) }
		return has(before) == has(after) || has(current) != has(after) || has(next) == has(after)
	})
}

const aVariable = "the variable "

// namedBy returns what a change gives, by the names that differences has. A deploy's lists of folders only repeat the app's.
func namedBy(c client.Change) (names []string) {
	for _, name := range slices.AppendSeq(slices.Clone(c.UnsetEnv), maps.Keys(c.SetEnv)) {
		names = append(names, aVariable+name)
	}
	for activity := range c.Turn {
		names = append(names, string(activity))
	}
	for key, isGiven := range map[string]bool{
		"idle": c.Idle != nil, "sleep_anyway": c.SleepAnyway != nil, "history": c.History != nil, "memory": c.MemoryBytes != nil, "disk": c.DiskBytes != nil,
		"cpus": c.CPUs != nil, "processes": c.Processes != nil, "redis": c.Redis != nil, "health_path": c.HealthPath != nil, "overlap": c.Overlap != nil,
		"cron": c.Schedules != nil, "refuse": c.Refuse != nil, "persist": c.Persist != nil && c.Code == nil, "scratch": c.Scratch != nil && c.Code == nil,
	} {
		if isGiven {
			names = append(names, key)
		}
	}
	slices.Sort(names)
	return names
}

// differences names the variables, settings and switches in which two releases differ.
func differences(a, b app.Release) []string {
	valuesOf := func(r app.Release) map[string]string {
		values, settings := map[string]string{}, procfile.SettingsOf(r)
		for name, value := range r.Env {
			values[aVariable+name] = "=" + cmp.Or(r.EnvReferences[name], value)
		}
		for key := range settings {
			values[key] = settings.Text(key)
		}
		for _, activity := range r.Off {
			values[string(activity)] = "off"
		}
		return values
	}
	ofA, ofB := valuesOf(a), valuesOf(b)
	names := slices.AppendSeq(slices.Collect(maps.Keys(ofA)), maps.Keys(ofB))
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool { return ofA[name] == ofB[name] })
}
