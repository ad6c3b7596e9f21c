package cli

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/front/client"
)

func TestACronLineEndsInAPathOrACommand(t *testing.T) {
	for line, want := range map[string]app.Schedule{
		"0 3 * * * /nightly?a=1":         {Cron: "0 3 * * *", Path: "/nightly?a=1"},
		" 0  3 * * mon  echo 'a  b' % ":  {Cron: "0 3 * * mon", Command: "echo 'a  b' %"},
		"@hourly /usr/bin/php artisan x": {Cron: "@hourly", Command: "/usr/bin/php artisan x"},
		"@daily monitor":                 {Cron: "@daily", Command: "monitor"},
		"@daily ./job":                   {Cron: "@daily", Command: "./job"},
	} {
		got, err := parseCronLine(line)
		require.NoError(t, err)
		require.Equal(t, want, got)
		require.NoError(t, client.Change{Schedules: &[]app.Schedule{got}}.Check())
	}
	for _, line := range []string{"", "@daily", "* * * * *", "0 0 3 * * * /x", "0 0 3 * * MON-FRI node job.js", "0 3 * * node job.js", "@every 1h /x", "TZ=UTC 0 3 * * * /x", "@daily a\x00b"} {
		got, err := parseCronLine(line)
		require.True(t, err != nil || client.Change{Schedules: &[]app.Schedule{got}}.Check() != nil, line)
	}
}

func TestACronLineThatCouldMeanEitherIsRefused(t *testing.T) {
	for _, work := range []string{"/jobs/bill # sends the invoices", "/app/job #x", "/jobs/bill now", "https://shop.example/x", "GET /x", "POST /x"} {
		_, err := parseCronLine("0 3 * * * " + work)
		require.ErrorContains(t, err, "a path or a command", work)
		_, err = parseCronLine("0 3 * * * command " + work)
		require.NoError(t, err)
	}
	var said strings.Builder
	describeSchedules(&[]app.Schedule{{Cron: "@daily", Path: "/a"}, {Cron: "@hourly", Command: "b c"}}, &said)
	require.Regexp(t, "GET /a\n.*command b c\n", said.String())
}

func TestTheAdviceForACronLineRunsAllOfIt(t *testing.T) {
	const work = "/./bin/echo one && /./bin/echo two"
	_, err := parseCronLine("@daily " + work)
	require.Error(t, err)
	schedule, err := parseCronLine("@daily " + strings.Split(err.Error(), "`")[1] + " " + work)
	require.NoError(t, err)
	out, err := exec.Command("sh", "-c", schedule.Command).Output()
	require.NoError(t, err)
	require.Equal(t, "one\ntwo\n", string(out))
}

func FuzzCronLines(f *testing.F) {
	f.Add("0 3 * * * node job.js")
	f.Fuzz(func(t *testing.T, line string) {
		if got, err := parseCronLine(line); err == nil {
			require.NotEqual(t, got.Path == "", got.Command == "")
			require.True(t, strings.Contains(line, got.Path+got.Command))
		}
	})
}
