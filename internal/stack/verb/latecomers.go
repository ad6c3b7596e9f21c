package verb

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewell/internal/app"
	"tidewell/internal/stack"
)

// latecomersTime leaves most of a stop's grace to the stacks that are awake.
const latecomersTime = 20 * time.Second

// SaveLatecomers begins the stop of a node that is prepared for a reboot. It saves the stacks that have come here asleep since.
func SaveLatecomers(ctx context.Context, m *stack.Manager) {
	if !m.ExpectsReboot() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, latecomersTime)
	defer cancel()
	var saves errgroup.Group
	saves.SetLimit(stopsAtOnce)
	for _, id := range m.Held() {
		state, err := m.Peek(id)
		if err != nil || m.Active(id) || m.WasSavedForReboot(id, state.Epoch) || !holdsProcess(state.State, app.Parts) ||
			!m.Keeper.AnswersFor(id, state.State) || !m.Keeper.HasImages(id, state.State) {
			continue
		}
		saves.Go(func() error {
			if err := saveForReboot(ctx, m, id); err != nil && !m.IsGone(id) {
				m.Logger.Warn("stack was not saved for the reboot", "stack", id, "error", err)
			}
			return nil
		})
	}
	_ = saves.Wait()
}
