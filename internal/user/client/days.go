package client

import (
	"slices"
	"strings"
)

// hasDisputedDays reports whether both day fields restrict, and one begins with a star.
// Debian's cron then wants both to match, and the nodes' parser either.
func hasDisputedDays(schedule string) bool {
	fields, everyDay := strings.Fields(schedule), []string{"*", "*/1", "?"}
	return len(fields) == 5 && (fields[2][0] == '*' || fields[4][0] == '*') &&
		!slices.Contains(everyDay, fields[2]) && !slices.Contains(everyDay, fields[4])
}
