package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
)

func TestAFileChangesOnlyWhatAFileHasSet(t *testing.T) {
	a := func(value string) map[string]string { return map[string]string{"A": value} }
	release := app.Release{Bundle: "any", Env: a("old")} // whose source was never recorded
	for i, step := range []struct {
		change Change
		want   string
	}{
		{Change{FileEnv: a("1")}, "old"},
		{Change{FileEnv: a("old")}, "old"},
		{Change{FileEnv: a("1")}, "1"},
		{Change{SetEnv: a("1")}, "1"},
		{Change{FileEnv: a("1")}, "1"},
		{Change{FileEnv: a("2")}, "1"},
		{Change{FileEnv: a("2"), SetEnv: a("2")}, "2"},
		{Change{FileEnv: a("3")}, "3"},
		{Change{FileEnv: a("3"), SetEnv: a("flag")}, "flag"},
		{Change{FileEnv: a("3")}, "flag"},
		{Change{UnsetEnv: []string{"A"}}, ""},
		{Change{FileEnv: a("4")}, "4"},
	} {
		var err error
		release, err = step.change.Apply(release)
		require.NoError(t, err)
		require.Equal(t, step.want, release.Env["A"], "step %d", i)
	}
}

func TestAPortThatWouldBeIgnoredIsRefused(t *testing.T) {
	for port, isRefused := range map[string]bool{"65536": true, "abc": true, "-1": true, ":3000": true, "65535": false, "0": false, "": false} {
		env := map[string]string{"PORT": port}
		_, err := Change{SetEnv: env}.Apply(app.Release{Bundle: "files"})
		require.Equal(t, isRefused, err != nil, port)
		for _, change := range []Change{{}, {SetEnv: env}, {UnsetEnv: []string{"PORT"}}} {
			_, err := change.Apply(app.Release{Bundle: "files", Env: env})
			require.NoError(t, err, "an app that has one can still be changed")
		}
	}
}
