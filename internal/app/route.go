package app

import "regexp"

var segmentWithDigit = regexp.MustCompile(`/[^/]*[0-9][^/]*`)

// WithoutIDs makes /rooms/17/poll and /rooms/18/poll one route.
func WithoutIDs(route string) string { return segmentWithDigit.ReplaceAllLiteralString(route, "/0") }
