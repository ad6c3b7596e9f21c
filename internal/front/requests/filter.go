package requests

import (
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Filter selects requests. The zero Filter takes all.
type Filter struct {
	Since time.Time
	// Statuses has codes, and classes such as "5xx". A request must have one of them.
	Statuses []string
	// Slow is the least time that a request took.
	Slow time.Duration
}

var statusPattern = regexp.MustCompile(`^[1-9](\d\d|xx)$`)

// Query returns the filter as ReadFilter takes it.
func (f Filter) Query() url.Values {
	query := url.Values{"status": f.Statuses}
	if !f.Since.IsZero() {
		query.Set("since", f.Since.UTC().Format(time.RFC3339Nano))
	}
	if f.Slow != 0 {
		query.Set("slow", f.Slow.String())
	}
	return query
}

// ReadFilter checks a query.
func ReadFilter(query url.Values) (f Filter, err error) {
	for _, status := range query["status"] {
		if f.Statuses = append(f.Statuses, strings.ToLower(status)); !statusPattern.MatchString(strings.ToLower(status)) {
			return f, fmt.Errorf("bad status %.20q: give a code such as 404, or a class such as 5xx", status)
		}
	}
	f.Statuses = slices.Compact(slices.Sorted(slices.Values(f.Statuses)))
	if text := query.Get("since"); text != "" {
		if f.Since, err = time.Parse(time.RFC3339, text); err != nil {
			return f, fmt.Errorf("bad time %.40q: give one such as 2027-01-31T12:00:00Z", text)
		}
	}
	if text := query.Get("slow"); text != "" {
		if f.Slow, err = time.ParseDuration(text); err != nil || f.Slow < 0 {
			return f, fmt.Errorf("bad duration %.20q: give one such as 500ms", text)
		}
	}
	return f, nil
}

// Takes reports whether the text of a line passes. A count of omitted requests may stand for any.
func (f Filter) Takes(text string) bool {
	r, ok := Parse(text)
	if !ok || r.Time.Before(f.Since) {
		return false
	}
	code := strconv.Itoa(r.Status)
	return r.Omitted > 0 || r.Took >= f.Slow && (len(f.Statuses) == 0 || slices.ContainsFunc(f.Statuses, func(status string) bool {
		return status == code || status[1] == 'x' && status[0] == code[0]
	}))
}
