package group

// LogBytes returns what all of the host's logs hold in memory.
func (h *Host) LogBytes() int64 { return h.logBytes.Load() }
