package procfile

import (
	"cmp"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"time"

	"tidewell/internal/app"
)

// Settings has the keys of tidewell.toml that a release keeps, with values that Config reads back.
type Settings map[string]any

// SettingsOf includes the schedules that are turned off.
func SettingsOf(r app.Release) Settings {
	cron := []string{}
	for _, s := range r.WithOff().Schedules {
		cron = append(cron, s.Cron+" "+s.Path+s.Command)
	}
	history := "none"
	if r.History != app.NoHistory {
		history = formatDuration(r.KeepsHistoryFor())
	}
	return Settings{
		"idle": formatDuration(r.Idle), "sleep_anyway": r.SleepAnyway, "history": history,
		"memory": formatSize(r.Limits.MemoryBytes), "disk": formatSize(r.Limits.DiskBytes), "cpus": r.Limits.CPUs, "processes": r.Limits.Processes,
		"redis": cmp.Or(r.Redis, app.RedisAuto), "health_path": r.HealthPath, "overlap": r.Overlap, "cron": cron,
		"refuse": append([]string{}, r.Refuse...), "persist": append([]string{}, r.Persist...), "scratch": append([]string{}, r.Scratch...),
	}
}

// Text returns a value as tidewell.toml has it, which for these types is as JSON does.
func (s Settings) Text(key string) string {
	var text strings.Builder
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(s[key]) // they came as JSON
	return strings.TrimSpace(text.String())
}

func formatDuration(d time.Duration) string {
	return cmp.Or(inLargestUnit(d, "dhm", 24*time.Hour, time.Hour, time.Minute), d.String())
}

func formatSize(bytes int64) string {
	return cmp.Or(inLargestUnit(bytes, "GM", 1<<30, 1<<20), strconv.FormatInt(bytes, 10))
}

// inLargestUnit returns "" unless one of the units, each with a letter, divides the value.
func inLargestUnit[T ~int64](value T, letters string, units ...T) string {
	for i, unit := range units {
		if value%unit == 0 {
			return fmt.Sprintf("%d%c", value/unit, letters[i])
		}
	}
	return ""
}
