package sandbox

// Yield gives the box the processors only when others leave them idle, until its result is called.
func (s *shares) Yield() (restore func()) {
	g := s.cgroup
	if g == nil || g.tree.noCPU {
		return func() {}
	}
	file, least, usual := "cpu.shares", "2", "1024"
	if g.tree.layout.unified {
		file, least, usual = "cpu.weight", "1", "100"
	}
	_ = writeControl(g.path("cpu", file), least) // a failure leaves it the share of one app
	return func() { _ = writeControl(g.path("cpu", file), usual) }
}
