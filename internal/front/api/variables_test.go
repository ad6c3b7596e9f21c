package api

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/front/client"
	"tidewell/internal/host"
)

// dashDrops takes a bundle's name for that of the shell which starts the app.
func dashDrops(r app.Release) (host.Dropper, error) {
	return map[string]host.Dropper{"dash": {Shell: "/bin/sh", IsSure: true}, "perhaps dash": {Shell: "/bin/sh"}}[r.Bundle], nil
}

func TestAVariableThatMayBeDroppedIsNamedAndNotRefused(t *testing.T) {
	variables := map[string]string{"spring.profile": "live"}
	for _, next := range []app.Release{{Env: variables}, {ImageEnv: variables}} {
		next.Bundle, next.OwnRoot, next.Web = "perhaps dash", true, client.Shell("/entry.sh")
		var out strings.Builder
		require.NoError(t, checkVariables(app.Release{}, next, dashDrops, &out))
		require.Contains(t, out.String(), "may drop the variable spring.profile")
	}
}

func TestAVariableThatTheShellWouldDropIsRefused(t *testing.T) {
	release := func(bundle, value string, web ...string) app.Release {
		return app.Release{Bundle: bundle, OwnRoot: bundle != "folder", Web: web, Env: map[string]string{"spring.profile": value}}
	}
	line := client.Shell("java -jar app.jar")
	withWorker := release("dash", "live", "java")
	withWorker.Workers = []app.Worker{{Name: "worker", Argv: line}}
	for name, c := range map[string]struct {
		current, next app.Release
		refused       bool
	}{
		"a folder":                  {next: release("folder", "live", line...), refused: true},
		"an image with dash":        {next: release("dash", "live", line...), refused: true},
		"an image with a worker":    {next: withWorker, refused: true},
		"an image with bash":        {next: release("bash", "live", line...)},
		"an image that needs no sh": {next: release("none", "live", "java")},
		"an image that starts dash": {next: release("dash", "live", "/entry.sh"), refused: true},
		"it was passed on so far":   {release("bash", "live", line...), release("dash", "live", line...), true},
		"it gets a new value":       {release("dash", "live", line...), release("dash", "test", line...), true},
		"it is dropped already":     {release("folder", "live", line...), release("folder", "live", line...), false},
	} {
		err := checkVariables(c.current, c.next, dashDrops, io.Discard)
		if c.refused {
			require.ErrorContains(t, err, "would drop", name)
		} else {
			require.NoError(t, err, name)
		}
	}
}

func TestAnImagesOwnVariableIsNotDroppedInSilence(t *testing.T) {
	release := func(value string, web ...string) app.Release {
		return app.Release{Bundle: "dash", OwnRoot: true, Web: web, ImageEnv: map[string]string{"PATH": "/bin", "spring-profile": value}}
	}
	line := client.Shell("java")
	require.ErrorContains(t, checkVariables(app.Release{}, release("live", line...), dashDrops, io.Discard), "would drop the image's variable spring-profile")
	passing := release("live", client.Shell("env spring-profile=live java")...)
	var notice strings.Builder
	require.NoError(t, checkVariables(app.Release{}, passing, dashDrops, &notice))
	require.Contains(t, notice.String(), "`env spring-profile=VALUE` reaches only the program that follows it")
	passing.Workers = []app.Worker{{Name: "worker", Argv: line}}
	require.ErrorContains(t, checkVariables(app.Release{}, passing, dashDrops, io.Discard), "would drop")
	for name, c := range map[string]struct{ current, next app.Release }{
		"its own script drops it":     {next: release("live", "/entry.sh")},
		"the app has done without it": {release("live", line...), release("test", line...)},
	} {
		var out strings.Builder
		require.NoError(t, checkVariables(c.current, c.next, dashDrops, &out), name)
		require.Equal(t, "/bin/sh, which starts the app, drops the variable spring-profile.\n", out.String(), name)
	}
}
