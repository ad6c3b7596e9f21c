package proxy

import (
	"net/http"
	"time"
)

// dateRenewal is ample for a woken server to renew the Date that it keeps.
const dateRenewal = 5 * time.Second

// dropDateOfSleep removes a Date from before the app's sleep, so that this server sets its own. uvicorn renews its Date at every
// tenth tick of a timer, and only one tick comes before the first request. With an Age, the app has answered from a cache and means it.
func dropDateOfSleep(header http.Header, asked, cameUp time.Time) {
	if asked.Sub(cameUp) > dateRenewal || header["Age"] != nil {
		return
	}
	if date, err := http.ParseTime(header.Get("Date")); err == nil && date.Before(cameUp.Truncate(time.Second)) {
		header.Del("Date")
	}
}
