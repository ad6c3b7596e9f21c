package host

import (
	"context"
	"fmt"

	"tidewell/internal/app"
	"tidewell/internal/host/egress"
)

func isOffline(release app.Release) bool { return release.IsOff(app.CallingOut) }

// gate is Spec.Gate, unless outbound traffic is off. A release that turns it on has it while it is tried, since it may need it to boot.
func (in *Instance) gate(ctx context.Context) error {
	in.mu.Lock()
	offline := isOffline(in.release)
	for proc := range in.processes {
		offline = offline && (proc.version <= in.release.Version || proc.offline)
	}
	in.mu.Unlock()
	if offline {
		return fmt.Errorf("%w until `tidewell turn on %s outbound`", egress.ErrOff, in.spec.ID.Name())
	}
	return in.spec.Gate(ctx)
}
