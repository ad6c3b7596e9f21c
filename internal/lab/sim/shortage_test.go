package sim_test

import (
	"syscall"
	"testing"

	"tidewell/internal/app"
	"tidewell/internal/stack"
	"tidewell/internal/store/volume"
)

// shortRunner has no descriptor for a volume.
type shortRunner struct{ stack.Runner }

func (shortRunner) Mount(*volume.Store, volume.Log, volume.MountOptions) (stack.Mount, error) {
	return nil, syscall.EMFILE
}

func TestAMountThatLacksADescriptorDoesNotEndTheStack(t *testing.T) {
	asleepOnNode1(t, func(l *lifeCycleRun) {
		l.wake(1, 1, "image")
		p := l.Node(1).Process()
		m := managerOf(p)
		m.Runner = shortRunner{m.Runner}
		_, _ = m.Admit(p.Ctx, stack.Ask{ID: stackID, Wake: app.DB})
		if !m.Active(stackID) {
			l.Failf("the stack was given up, and its cache with it")
		}
	})
}
