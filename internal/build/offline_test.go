package build

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/build/plan"
)

func TestNoStepOfAnOfflineAppHasBothItsVariablesAndTheNetwork(t *testing.T) {
	release := app.Release{Env: map[string]string{"SECRET": "the parent's"}}
	for _, title := range []string{plan.BuildTitle, "Install", "", "build"} {
		has := func(release app.Release) (variables, network bool) {
			step := confine(new(Builder).specOf(Job{Release: release}, nil), plan.Step{Title: title}).Release
			return len(step.Env) > 0, !step.IsOff(app.CallingOut)
		}
		variables, network := has(release.WithOff(app.Activities...))
		require.Equal(t, []bool{title == plan.BuildTitle, title != plan.BuildTitle}, []bool{variables, network}, title)
		variables, network = has(release.WithOff(app.Working))
		require.True(t, variables && network, title)
	}
}
