package app

import (
	"math"
	"time"
)

// ClampedNanos takes a time beyond the years 1677 to 2262 for the nearer end, as Linux does with each file system's range.
func ClampedNanos(t time.Time) int64 {
	const lastSecond = math.MaxInt64 / int64(time.Second)
	if seconds := t.Unix(); seconds >= lastSecond || seconds < -lastSecond {
		return min(max(seconds, -lastSecond), lastSecond) * int64(time.Second)
	}
	return t.UnixNano()
}
