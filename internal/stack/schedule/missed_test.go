package schedule

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/known"
)

func TestALookBackCoversFiveMinutesAndEachSchedulesLastTime(t *testing.T) {
	schedules := []app.Schedule{{Cron: "*/2 * * * *"}, {Cron: "@hourly"}, {Cron: "0 3 * * *"}, {Cron: "0 12 * * *"}, {Cron: "@yearly"}, {Cron: "0 0 30 2 *"}}
	var got []string
	for _, due := range pastDueTimes(schedules, time.Date(2030, 6, 15, 12, 30, 10, 0, time.UTC).In(time.FixedZone("", 3600))) {
		got = append(got, due.UTC().Format("15:04"))
	}
	require.Equal(t, []string{"03:00", "12:00", "12:26", "12:28", "12:30"}, got)
	known.Bug(t, "outage-costs-scheduled-calls", func(t known.T) { require.Contains(t, got, "12:24") })
}
