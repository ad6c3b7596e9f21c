package sandbox

// Yield is for bulk work. Until its result is called, the box gets the processors only when others leave
// them idle, and the node does not blame a busy disk for being slow.
func (b *Box) Yield() (restore func()) {
	b.yields.Store(true)
	done, g := b.factory.opts.Pace.Unpaced(), b.cgroup
	if g == nil || g.tree.noCPU {
		return done
	}
	file, least, usual := "cpu.shares", "2", "1024"
	if g.tree.layout.unified {
		file, least, usual = "cpu.weight", "1", "100"
	}
	_ = writeControl(g.path("cpu", file), least) // a failure leaves it the share of one app
	return func() {
		_ = writeControl(g.path("cpu", file), usual)
		done()
	}
}
