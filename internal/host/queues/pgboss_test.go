package queues

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestARuleOfPGBossIsDueUntilItsWindowHasPassed(t *testing.T) {
	for _, c := range []struct{ rule, zone, now, want string }{
		{"0 3 * * *", "UTC", "2027-01-10 03:00:59", "2027-01-10 03:00:01"},
		{"0 3 * * *", "UTC", "2027-01-10 03:01:00", "2027-01-11 03:00:01"},
		{"30 0 3 * * 7", "Europe/Berlin", "2027-01-11 00:00:00", "2027-01-17 02:00:31"},
		{"@daily", "UTC", "2027-01-10 12:00:00", "2027-01-11 00:00:01"},
		{"30 2 * * *", "Europe/Berlin", "2027-03-27 12:00:00", "2027-03-28 01:00:00"}, // a time that is skipped
		{"30 2 * * *", "Europe/Berlin", "2027-03-28 01:29:00", "2027-03-28 01:00:00"},
		{"30 2 * * *", "Europe/Berlin", "2027-03-28 03:01:00", "2027-03-29 00:30:01"},
		{rule: "0 3 * * 1/2", zone: "UTC"}, {rule: "0 3 * * 1#2", zone: "UTC"}, {rule: "FREQ=DAILY", zone: "UTC"}, {rule: "0 3 30 2 *", zone: "UTC"},
		{rule: "0 3 * * *"}, {rule: "0 3 * * *", zone: "Local"}, {rule: "0 3 * * *", zone: "Nowhere"},
	} {
		now, _ := time.Parse(time.DateTime, c.now)
		want, _ := time.Parse(time.DateTime, c.want)
		require.Equal(t, want, nextOfBossRule(c.rule, c.zone, now).UTC(), c)
	}
}

func FuzzBossRules(f *testing.F) {
	f.Add("*/5 3-7 1,2 JAN mon-7", "Europe/Berlin")
	f.Fuzz(func(t *testing.T, rule, zone string) {
		now := time.Now()
		due := nextOfBossRule(rule, zone, now)
		require.True(t, due.IsZero() || due.After(now.Add(-clockChange)))
	})
}

func TestAPanicOverWhatWasReadKeepsTheAppAwake(t *testing.T) {
	outlook := ReadPGBoss(func(string, int, int) ([][]string, error) { return [][]string{{}}, nil }, nil)
	require.Contains(t, outlook.Unforeseen, "has failed over what it read")
}
