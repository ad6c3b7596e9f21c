package pace

// Hurry ranks the stack's background reads and writes with cold starts until done is
// called. It is for a save or a copy that requests are held for.
func (s *Scheduler) Hurry(stack string) (done func()) {
	if s == nil {
		return nothing
	}
	s.disk.addHurry(stack, 1)
	return func() { s.disk.addHurry(stack, -1) }
}

// Hurried reports whether Hurry is in force for the stack.
func (s *Scheduler) Hurried(stack string) bool {
	if s == nil {
		return false
	}
	s.disk.mu.Lock()
	defer s.disk.mu.Unlock()
	return s.disk.hurried[stack] > 0
}

func (d *disk) addHurry(stack string, callers int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.hurried[stack] += callers; d.hurried[stack] == 0 {
		delete(d.hurried, stack)
	}
}
