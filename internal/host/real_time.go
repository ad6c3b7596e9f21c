package host

import (
	"tidewell/internal/engine/stub"
	"tidewell/internal/engine/urgent"
)

// CheckRealTime reports why this process cannot have real-time threads. A node runs without them, less well.
func CheckRealTime() error {
	return stub.OnOwnThread(func() error {
		thread, err := urgent.Begin()
		thread.End()
		return err
	})
}
