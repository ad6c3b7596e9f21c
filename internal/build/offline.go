package build

import (
	"cmp"
	"fmt"

	"tidewell/internal/app"
	"tidewell/internal/build/plan"
	"tidewell/internal/host"
)

const offlineNotice = "Outbound traffic is off, so packages are installed without the app's variables, and the build runs without the network."

// confine gives a step either the variables or the network while outbound traffic is off: a fork's variables are its parent's secrets.
func confine(spec host.BuildSpec, step plan.Step) host.BuildSpec {
	if spec.Release.IsOff(app.CallingOut) && step.Title != plan.BuildTitle {
		spec.Release.Env, spec.Release.Off = nil, nil
	}
	return spec
}

// adviceFor follows the error of a step that has failed.
func adviceFor(spec host.BuildSpec, step plan.Step) string {
	advice := cmp.Or(step.Advice, "its output is above")
	if !spec.Release.IsOff(app.CallingOut) {
		return advice
	}
	return fmt.Sprintf("%s; if it needs both the network and the app's variables, change any secrets that are another app's, and run `tidewell turn on %s outbound`", advice, spec.ID.Name())
}
