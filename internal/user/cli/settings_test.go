package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/user/procfile"
)

func TestShownSettingsReadBackAsTheyWereSet(t *testing.T) {
	apply := func(config procfile.Config) app.Release {
		change, err := project{config: config}.change()
		require.NoError(t, err)
		r, err := change.Apply(app.Release{Bundle: "files"})
		require.NoError(t, err)
		return r
	}
	config, _, err := parseSettings([]string{"idle=90s", "memory=1.5G", "disk=200000000", "history=none", "cpus=0.25", "processes=9", "sleep-anyway=true", "overlap=false",
		"health_path=/up", "redis=durable", `cron=@hourly echo "a=b,c" >&2`, "cron=0 3 * * * /nightly", "refuse=/wp-*"})
	require.NoError(t, err)
	set := apply(config)
	require.Equal(t, `echo "a=b,c" >&2`, set.Schedules[0].Command)

	shown, file := procfile.SettingsOf(set), ""
	for key := range shown {
		file += key + " = " + shown.Text(key) + "\n"
	}
	config, err = procfile.ParseConfig([]byte(file))
	require.NoError(t, err)
	require.Equal(t, shown, procfile.SettingsOf(apply(config)))
	require.Equal(t, set.Limits, apply(config).Limits)
	require.Equal(t, set.Idle, apply(config).Idle)
}

func TestABadSettingIsNamed(t *testing.T) {
	for assignment, want := range map[string]string{
		"idle": "idle has no value", "persist=": "persist has no value", "idle=soon": `idle: bad time "soon"`, "overlap=maybe": "overlap: ",
		"build=make": "tidewell deploy", "SECRET=1": "env set", "help=true": "unknown setting",
	} {
		_, _, err := parseSettings([]string{assignment})
		require.ErrorContains(t, err, want)
	}
}
