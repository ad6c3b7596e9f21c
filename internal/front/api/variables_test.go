package api

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/user/client"
)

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
		"an image that needs no sh": {next: release("dash", "live", "java")},
		"it was passed on so far":   {release("bash", "live", line...), release("dash", "live", line...), true},
		"it gets a new value":       {release("dash", "live", line...), release("dash", "test", line...), true},
		"it is dropped already":     {release("folder", "live", line...), release("folder", "live", line...), false},
	} {
		err := checkVariables(c.current, c.next, func(r app.Release) (bool, error) { return r.Bundle == "bash", nil }, io.Discard)
		if c.refused {
			require.ErrorContains(t, err, "would drop", name)
		} else {
			require.NoError(t, err, name)
		}
	}
}
