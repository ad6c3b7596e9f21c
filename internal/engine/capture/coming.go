package capture

import "tidewell/internal/engine/stub"

// comingStub is the pager's Keeper. It waits for a stub that may not be there yet.
type comingStub func() (*stub.Init, error)

func (c comingStub) Hold(fd int) (release func(), err error) {
	init, err := c()
	if err != nil {
		return nil, err
	}
	return init.Hold(fd)
}

func (c comingStub) Kill() {
	if init, err := c(); err == nil {
		init.Kill()
	}
}

func (c comingStub) PID() int {
	init, err := c()
	if err != nil {
		return 0
	}
	return init.PID()
}
