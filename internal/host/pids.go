package host

import (
	"cmp"
	"math/rand/v2"
	"slices"
)

// The versions and commands of an app share a host name, and a worker that is named by that and its pid would take another's job for its own.
// So each begins with pids of its own, below the least pid_max that a kernel has by default.
const pidsApart, pidRanges = 1000, 30

// choosePID returns the first of a range that no other program of the stack has begun in, while there is one.
func (p *process) choosePID() int {
	if !p.isOfApp() {
		return 0
	}
	p.in.mu.Lock()
	defer p.in.mu.Unlock()
	free := rand.Perm(pidRanges)
	for other := range p.in.processes {
		if taken := cmp.Or(other.firstPID, other.cell.Init.MainPID())/pidsApart - 1; len(free) > 1 {
			free = slices.DeleteFunc(free, func(number int) bool { return number == taken })
		}
	}
	p.firstPID = (free[0] + 1) * pidsApart
	return p.firstPID
}
