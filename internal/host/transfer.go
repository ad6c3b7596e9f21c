package host

import (
	"fmt"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/engine/capture"
)

const (
	// transferGrace is how long an idle stack stays awake for a transfer, which a sleep could end only by a clean stop.
	transferGrace = time.Minute
	// transferStep is how long all parts run between two tries at a freeze: one may be the peer of another's transfer.
	transferStep = 100 * time.Millisecond
)

func busyInTransfer(running map[app.Part]*process) (reason string) {
	for name, proc := range running {
		if !capture.WaitsInTransfer(proc.cell.Init) {
			proc.inTransferSince.Store(nil)
			continue
		}
		proc.inTransferSince.CompareAndSwap(nil, new(time.Now()))
		if time.Since(*proc.inTransferSince.Load()) < transferGrace {
			reason = fmt.Sprintf("%s waits in a blocking write or receive", name)
		}
	}
	return reason
}
