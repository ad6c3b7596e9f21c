package cli

import (
	"fmt"
	"io"
	"regexp"
	"strings"

	"tidewell/internal/app"
)

var (
	cronLine = regexp.MustCompile(`(?s)^\s*(@\S+|\S+(?:\s+\S+){4})\s+(\S.*?)\s*$`)
	// notACommand begins with a sixth field, or is a path.
	notACommand = regexp.MustCompile(`(?i)^(([\d*?,/-]|sun|mon|tue|wed|thu|fri|sat)+(\s|$)|/\S*$)`)
	// mayBeCall begins with a URL or a method, or with a path that more words follow.
	mayBeCall = regexp.MustCompile(`^(/|(?i:https?)://|(GET|HEAD|POST|PUT|PATCH|DELETE)\s)`)
	// programWithArguments is the one kind of those that is surely a command.
	programWithArguments = regexp.MustCompile(`^/(usr|bin|sbin|opt|app)/\S+\s+[^#\s]`)
)

// parseCronLine splits a schedule from its path or its command, whose spaces stay as they are.
func parseCronLine(line string) (app.Schedule, error) {
	if parts := cronLine.FindStringSubmatch(line); parts != nil && !notACommand.MatchString(parts[2]) {
		if mayBeCall.MatchString(parts[2]) && !programWithArguments.MatchString(parts[2]) {
			return app.Schedule{}, fmt.Errorf("the cron line %q could mean a path or a command: give a path alone, as in '0 3 * * * /nightly', or put the word `command` before a command", line)
		}
		return app.Schedule{Cron: strings.Join(strings.Fields(parts[1]), " "), Command: parts[2]}, nil
	}
	fields := strings.Fields(line)
	last := len(fields) - 1
	if last < 1 {
		return app.Schedule{}, fmt.Errorf("bad cron line %q: write a schedule and a path or a command, as in '0 3 * * * /nightly'", line)
	}
	return app.Schedule{Cron: strings.Join(fields[:last], " "), Path: fields[last]}, nil
}

// describeSchedules says how each line was understood.
func describeSchedules(schedules *[]app.Schedule, out io.Writer) {
	if schedules == nil {
		return
	}
	for _, schedule := range *schedules {
		work := "the app gets GET " + schedule.Path
		if schedule.Command != "" {
			work = "a shell runs the command " + schedule.Command
		}
		fmt.Fprintln(out, printable(fmt.Sprintf("At '%s', in UTC, %s", schedule.Cron, work)))
	}
}
