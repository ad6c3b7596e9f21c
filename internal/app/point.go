package app

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"
)

// How long a release keeps points.
const (
	DefaultHistory               = 7 * day
	NoHistory      time.Duration = -1

	day           = 24 * time.Hour
	maxLabelBytes = 100
)

// KeepsHistoryFor returns how long a point stays once it is no longer the present, or NoHistory.
func (r Release) KeepsHistoryFor() time.Duration { return cmp.Or(r.History, DefaultHistory) }

// Cause says why a point was made. Its values are stored.
type Cause string

// The causes.
const (
	AfterWrites   Cause = "writes"
	AtSleep       Cause = "sleep"
	AfterNoise    Cause = "noise" // AtSleep, if only probes, crawlers or monitors had come
	Marked        Cause = "mark"
	BeforeDeploy  Cause = "before deploy"
	AfterDeploy   Cause = "after deploy"
	BeforeRestore Cause = "before restore"
	BeforeRewind  Cause = "before rewind"
	AfterRewind   Cause = "after rewind"
	AtFork        Cause = "fork"
)

// IsRoutine reports whether nobody has asked for such a point, and it undoes no verb.
func (c Cause) IsRoutine() bool {
	return c == AfterWrites || c == AtSleep || c == AfterNoise || c == AfterDeploy
}

// Rank says what may drop a point before its time.
type Rank int

// The ranks. The lowest goes first.
const (
	Automatic Rank = iota // a short disk may
	Asked                 // only the app's own bounds may
	OfRewind              // only its bounds on number may
)

// Rank is higher for a point that a user counts on.
func (c Cause) Rank() Rank {
	switch c {
	case BeforeRewind, AfterRewind: // without the second, a search by time would find what was abandoned
		return OfRewind
	case Marked, BeforeRestore:
		return Asked
	default:
		return Automatic
	}
}

// Moment is how a user names a point. One field is set.
type Moment struct {
	ID    uint64
	Time  time.Time
	Label string
}

// ParseMoment reads an ID, a time, which is in UTC unless it says otherwise, or an age. Any other text is a label.
func ParseMoment(text string, now time.Time) Moment {
	if id, err := strconv.ParseUint(text, 10, 64); err == nil && id != 0 {
		return Moment{ID: id}
	}
	if age, err := ParseDuration(text); err == nil && age > 0 {
		return Moment{Time: now.Add(-age)}
	}
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05", "2006-01-02T15:04Z07:00", "2006-01-02T15:04", time.DateOnly} {
		if at, err := time.Parse(layout, strings.Replace(text, " ", "T", 1)); err == nil {
			return Moment{Time: at}
		}
	}
	return Moment{Label: text}
}

// ParseDuration is time.ParseDuration, and also takes whole days in front, as in 7d or 1d12h.
func ParseDuration(text string) (time.Duration, error) {
	number, rest, found := strings.Cut(text, "d")
	days, err := strconv.ParseUint(number, 10, 16)
	if !found || err != nil {
		return time.ParseDuration(text)
	}
	return time.ParseDuration(fmt.Sprint(24*days, "h", rest))
}

// CheckLabel refuses one that could not be listed, or told from the other ways to name a point.
func CheckLabel(label string) error {
	switch {
	case strings.TrimSpace(label) == "" || len(label) > maxLabelBytes || !utf8.ValidString(label) || strings.ContainsFunc(label, unicode.IsControl):
		return fmt.Errorf("bad label %.110q: use one line of up to %d bytes, such as before-import", label, maxLabelBytes)
	case ParseMoment(label, time.Now()).Label == "":
		return fmt.Errorf("the label %q reads as a point's number or a time: add a word, as in mark-%[1]s", label)
	}
	return nil
}

// Archived says how far the archive has come with an app.
type Archived struct {
	// Point is the newest that it holds, or 0.
	Point uint64    `json:"point"`
	Time  time.Time `json:"time,omitzero"`
	// Lag is how long the next point has waited.
	Lag     time.Duration `json:"lag_ns"`
	Failure string        `json:"failure,omitempty"`
}
