package api

import (
	"net/http"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/front/client"
)

// readBegan returns when a deploy began by this node's clock, or zero if its caller does not say.
func readBegan(call stackCall) (time.Time, error) {
	given := call.URL.Query().Get("age")
	if given == "" {
		return time.Time{}, nil
	}
	age, err := time.ParseDuration(given)
	if err != nil || age < 0 {
		return time.Time{}, failure(http.StatusBadRequest, "age is %.40q: give the time since the deploy began, such as 90s", given)
	}
	return time.Now().Add(-age), nil
}

// checkNotOvertaken keeps a slow deploy from replacing code that was chosen after it began.
// A time that is still to come is from a clock that was ahead, and would bar every deploy until then.
func checkNotOvertaken(change client.Change, current app.Release, now time.Time) error {
	if change.IsFirst && current.Version > 0 {
		return failure(http.StatusConflict, "this deploy was to set up a new app, but another has made the app meanwhile, which stays at v%d: deploy again to replace it", current.Version)
	}
	if ordered := current.OrderedUnixMS; change.Began.IsZero() || ordered <= change.Began.UnixMilli() || ordered > now.UnixMilli() {
		return nil
	}
	return failure(http.StatusConflict, "a deploy or rollback that began after this one has ended first, so the app stays at v%d: deploy again to replace it", current.Version)
}
