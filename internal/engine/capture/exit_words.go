package capture

import "golang.org/x/sys/unix"

// maxRobustFutexes is how far the kernel follows a thread's list.
const maxRobustFutexes = 2048

// exitWords returns the addresses that the kernel uses as the process's threads exit: to clear a
// thread's id, and to release the robust futexes that it holds. It does not wait for the pager then.
func (p *liveProcess) exitWords() (addresses []uint64) {
	for _, th := range p.saved.Threads {
		// A wake writes to the rseq area. A leader's id is awaited only after pthread_exit, which touches it.
		if th.TID != p.saved.PID && th.ClearTID/pageBytes != th.Rseq[0]/pageBytes {
			addresses = append(addresses, th.ClearTID)
		}
		var head struct{ next, toFutex, underWay uint64 } // struct robust_list_head
		list := th.RobustList[0]
		if list == 0 || copyMemory(unix.ProcessVMReadv, p.pid, list, bytesOf(&head)) != nil {
			continue
		}
		const inheritsPriority = 1 // a flag in each pointer
		if head.underWay != 0 {
			addresses = append(addresses, list, head.underWay&^inheritsPriority+head.toFutex)
		}
		for range maxRobustFutexes {
			entry := head.next &^ inheritsPriority
			if entry == list || copyMemory(unix.ProcessVMReadv, p.pid, entry, bytesOf(&head.next)) != nil {
				break
			}
			addresses = append(addresses, list, entry, entry+head.toFutex)
		}
	}
	return addresses
}
