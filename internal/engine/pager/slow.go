package pager

import "time"

// slowFault is several times what a read takes. A fault that is slower has waited for something else.
const slowFault = 2 * time.Millisecond

// timeFault counts a fault that has just been answered into Stats.
func (p *Pager) timeFault(began time.Time) {
	took := time.Since(began)
	if p.faultNanos.Add(int64(took)); took > slowFault {
		p.slowFaults.Add(1)
	}
}
