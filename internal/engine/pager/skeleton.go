package pager

import (
	"time"

	"tidewell/internal/engine/image"
	"tidewell/internal/pace"
)

// installSkeleton loads the pending pages that pack, if the node can within that time. What cannot be read stays pending.
func (s *space) installSkeleton(at place, within time.Duration) {
	p, st := s.pager, at.store
	if !st.forecast.skeleton.TryLock() {
		return
	}
	defer st.forecast.skeleton.Unlock()
	var wants []image.Want
	var size pace.LoadSize
	for e := range st.pending(at.limit) {
		for part, diskBytes := range p.image.Packed(e) {
			wants = append(wants, image.Want{Extent: part})
			size.DiskBytes, size.MemoryBytes = size.DiskBytes+int64(diskBytes), size.MemoryBytes+int64(part.Count)*pageSize
		}
	}
	if size.MemoryBytes > int64(st.lacking())*pageSize/2 { // then it is as well to load all the rest
		return
	}
	if booking, ok := p.opts.Pace.TryLoad(size, within); ok {
		defer booking.End()
		_ = p.streamWants(pace.Likely, s, at.object, wants, booking)
	}
}
