package urgent

import (
	"os"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// favouredNice gives a thread nine times the share of an ordinary one.
	favouredNice = -10
	// favourGap is how soon a new thread is favoured too: it starts as an ordinary one, as child processes must.
	favourGap = 100 * time.Millisecond
)

var favour struct {
	sync.Mutex
	until time.Time // zero while no thread is favoured
}

// Favour gives all of this process's threads a larger share of the processors for a while, and reports whether
// that is new. It leaves alone those that are urgent or have been given a nice value, and needs CAP_SYS_NICE.
func Favour(span time.Duration) (begun bool) {
	favour.Lock()
	defer favour.Unlock()
	begun = favour.until.IsZero()
	if favour.until = time.Now().Add(span); begun {
		renice(0, favouredNice)
		time.AfterFunc(favourGap, tendFavour)
	}
	return begun
}

func tendFavour() {
	favour.Lock()
	defer favour.Unlock()
	if time.Now().Before(favour.until) {
		renice(0, favouredNice)
		time.AfterFunc(favourGap, tendFavour)
	} else {
		renice(favouredNice, 0)
		favour.until = time.Time{}
	}
}

// renice ignores errors: a thread may have ended, and without the right to do this the process only stays as slow as it was.
func renice(from, to int32) {
	change := func(tid int) {
		if now, err := unix.SchedGetAttr(tid, 0); err == nil && now.Policy == unix.SCHED_NORMAL && now.Nice == from {
			_ = unix.SchedSetAttr(tid, &unix.SchedAttr{Nice: to, Flags: unix.SCHED_FLAG_RESET_ON_FORK}, 0)
		}
	}
	change(0) // first, or it would wait for its turn between the others
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		if tid, err := strconv.Atoi(thread.Name()); err == nil {
			change(tid)
		}
	}
}
