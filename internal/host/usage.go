package host

import "tidewell/internal/host/sandbox"

// Usage returns what the stack's processes and commands have used. It reports false before the first, and after Kill.
func (in *Instance) Usage(withMemory bool) (sandbox.Usage, bool) {
	in.networkMu.Lock()
	opened := in.opened
	in.networkMu.Unlock()
	if opened == nil {
		return sandbox.Usage{}, false
	}
	return opened.box.Usage(withMemory)
}
