package build

import (
	"io"
	"regexp"
	"strings"

	"tidewell/internal/build/plan"
	"tidewell/internal/host"
	"tidewell/internal/host/advice"
)

// blamesLock matches what the package managers say of a lock file that does not fit.
var blamesLock = regexp.MustCompile(`(?i)can only install|EINTEGRITY|ERR_PNPM_\w*(LOCKFILE|INTEGRITY)|lock ?file.* (needs to be|would have been|can't be updated|is not up to date|contains merge)|` +
	`integrity check failed|yarn\.lock|uv\.lock|poetry\.lock|Pipfile\.lock|frozen mode|your bundle only supports|deployment mode|go\.sum|go mod tidy`)

// stepOutput is what a step has printed, as far as that explains a failure.
type stepOutput struct {
	adviser *advice.Adviser
	tail    []byte
}

func (o *stepOutput) follow(spec host.BuildSpec) host.BuildSpec {
	o.adviser = advice.ForBuild()
	spec.Output = io.MultiWriter(o, o.adviser.Tee(spec.Output))
	return spec
}

func (o *stepOutput) Write(piece []byte) (int, error) {
	const tailBytes = 64 << 10
	o.tail = append(o.tail, piece...)
	o.tail = o.tail[max(0, len(o.tail)-tailBytes):]
	return len(piece), nil
}

// fitAdvice drops the advice to mend a lock file, unless the step has found fault with one.
func (o *stepOutput) fitAdvice(step plan.Step) plan.Step {
	if strings.Contains(step.Advice, plan.StaleLock) && !blamesLock.Match(o.tail) {
		step.Advice = ""
	}
	return step
}
