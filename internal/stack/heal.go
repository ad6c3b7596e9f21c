package stack

import (
	"context"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/peer"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/stack/standby"
	"tidewell/internal/store/volume"
)

const volumeBlockCall = "stack.volume-block"

type volumeBlock struct {
	ID    app.ID         `cbor:"1,keyasint"`
	Part  app.Part       `cbor:"2,keyasint"`
	Block volume.BlockID `cbor:"3,keyasint"`
}

// FetchBlock gets a volume block that is damaged here from another replica.
func (m *Manager) FetchBlock(ctx context.Context, id app.ID, part app.Part, block volume.BlockID) ([]byte, error) {
	return standby.AskOthers(ctx, m.Peers, m.Replicas(id), volumeBlockCall, volumeBlock{id, part, block})
}

func (m *Manager) serveVolumeBlock(_ context.Context, _ peer.ID, wanted volumeBlock) (block []byte, err error) {
	err = m.WithMachine(wanted.ID, func(machine *ledger.Machine) error {
		store, err := machine.Volume(wanted.Part)
		if err == nil {
			block, err = store.ReadBlock(wanted.Block)
		}
		return err
	})
	return block, err
}

// WithMachine keeps this node's replica loaded while use runs.
func (m *Manager) WithMachine(id app.ID, use func(*ledger.Machine) error) error {
	log, err := m.Groups.Open(directory.GroupID(id))
	if err != nil {
		return err
	}
	defer log.Close()
	machine, ok := log.Machine().(*ledger.Machine)
	if !ok {
		return ErrUnavailable
	}
	return use(machine)
}

// Damaged has the stack's replica here rebuilt from the others.
func (m *Manager) Damaged(id app.ID, cause error) {
	m.Logger.Error("replica is damaged and will be rebuilt", "stack", id, "cause", cause)
	if err := m.dropDamagedPoints(id); err != nil {
		m.Logger.Warn("damaged points could not be dropped", "stack", id, "err", err)
	}
	m.Groups.Damaged(directory.GroupID(id))
}
