package stack

import (
	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/stack/ledger"
)

// dropDamagedPoints lets the last copy of a stack be copied, if only its past is damaged.
func (m *Manager) dropDamagedPoints(id app.ID) error {
	if last, err := m.Groups.IsLastCopy(m.ctx, directory.GroupID(id)); !last {
		return err
	}
	var damaged []uint64
	if err := m.WithMachine(id, func(machine *ledger.Machine) (err error) {
		damaged, err = machine.DamagedPoints()
		return err
	}); len(damaged) == 0 {
		return err
	}
	v, err := m.Visit(m.ctx, id, ToKeepHistory)
	if err != nil {
		return err
	}
	defer v.LeaveAsFound(m.ctx)
	return v.user.ForgetPoints(damaged)
}
