package stack

import (
	"fmt"
	"hash/crc32"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/failpoint"
	"tidewell/internal/peer"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/wait"
)

// scrubHours is how often each replica is read in full. Otherwise damage to what no program reads
// would add up on the replicas until none had a good copy.
const scrubHours = 7 * 24

// isScrubbedIn gives each replica its hour of the week, by the calendar, so that a restart does not begin anew.
func isScrubbedIn(hour time.Time, id app.ID, node peer.ID) bool {
	return int64(crc32.ChecksumIEEE(fmt.Append(nil, id, node)))%scrubHours == hour.Unix()/3600%scrubHours
}

// scrubForever skips no hour, even if an earlier one's work has run late.
func (m *Manager) scrubForever() {
	for hour := time.Now().Add(time.Hour); wait.For(m.ctx, failpoint.AtMost("SCRUB", time.Until(hour))); hour = hour.Add(time.Hour) {
		for _, id := range m.Held() {
			if !isScrubbedIn(hour, id, m.self) {
				continue
			}
			if err := m.scrub(id); err != nil && m.ctx.Err() == nil {
				m.Logger.Warn("replica could not be read in full", "stack", id, "err", err)
			}
		}
	}
}

// scrub does not wake the stack.
func (m *Manager) scrub(id app.ID) error {
	return m.WithMachine(id, func(machine *ledger.Machine) error { return machine.Scrub(pacedDiscard{m, id}) })
}

// pacedDiscard makes way for the disk's other work.
type pacedDiscard struct {
	manager *Manager
	id      app.ID
}

func (p pacedDiscard) Write(data []byte) (int, error) {
	return len(data), p.manager.Pace.Throttle(p.manager.ctx, string(p.id), len(data))
}
