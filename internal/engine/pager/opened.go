package pager

// OpenedObject is SharedObject for one that the program has a descriptor of. Reads and writes
// through that do not wait for the pager, so all of it is loaded before the tree may run.
func (p *Pager) OpenedObject(object int) (fd int, err error) {
	if fd, err = p.SharedObject(object); err == nil {
		p.beforeRunning(func() error { return p.loadObject(p.objects[object]) })
	}
	return fd, err
}
