package cli

import (
	"fmt"
	"regexp"
	"strings"

	"tidewell/internal/app"
)

var (
	cronLine = regexp.MustCompile(`(?s)^\s*(@\S+|\S+(?:\s+\S+){4})\s+(\S.*?)\s*$`)
	// notACommand begins with a sixth field, or is a path.
	notACommand = regexp.MustCompile(`(?i)^(([\d*?,/-]|sun|mon|tue|wed|thu|fri|sat)+(\s|$)|/\S*$)`)
)

// parseCronLine splits a schedule from its path or its command, whose spaces stay as they are.
func parseCronLine(line string) (app.Schedule, error) {
	if parts := cronLine.FindStringSubmatch(line); parts != nil && !notACommand.MatchString(parts[2]) {
		return app.Schedule{Cron: strings.Join(strings.Fields(parts[1]), " "), Command: parts[2]}, nil
	}
	fields := strings.Fields(line)
	last := len(fields) - 1
	if last < 1 {
		return app.Schedule{}, fmt.Errorf("bad cron line %q: write a schedule and a path or a command, as in '0 3 * * * /nightly'", line)
	}
	return app.Schedule{Cron: strings.Join(fields[:last], " "), Path: fields[last]}, nil
}
