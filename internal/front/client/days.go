package client

import (
	"fmt"
	"slices"
	"strings"

	"tidewell/internal/app"
)

// checkNewDays lets an app keep the schedules that it has.
func checkNewDays(schedules, earlier []app.Schedule) error {
	for _, s := range schedules {
		if hasDisputedDays(s.Cron) && !slices.ContainsFunc(earlier, func(old app.Schedule) bool { return app.WithSundayAsZero(old.Cron) == s.Cron }) {
			return fmt.Errorf("unclear cron schedule %q: to call on either its day or its weekday, write the star as a range, such as 1-31/2; "+
				"to need both, write * for one and have the app check it", s.Cron)
		}
	}
	return nil
}

// hasDisputedDays reports whether both day fields restrict, and one begins with a star.
// Debian's cron then wants both to match, and the nodes' parser either.
func hasDisputedDays(schedule string) bool {
	fields, everyDay := strings.Fields(schedule), []string{"*", "*/1", "?"}
	return len(fields) == 5 && (fields[2][0] == '*' || fields[4][0] == '*') &&
		!slices.Contains(everyDay, fields[2]) && !slices.Contains(everyDay, fields[4])
}
