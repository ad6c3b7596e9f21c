package urgent

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// diskCoreLife is how long an answer holds. An operator or a daemon may move an interrupt.
const diskCoreLife = time.Minute

type diskCore struct {
	core int
	at   time.Time
}

var diskCores sync.Map // by device

// DiskCore returns the one core that takes the interrupts of the disk under dir, as with many virtual disks.
// A Spinner that sits there spares each read the waking of that core. It returns -1 if there is none, or it is not known.
func DiskCore(dir string) int {
	var st unix.Stat_t
	if unix.Stat(dir, &st) != nil {
		return -1
	}
	if known, ok := diskCores.Load(st.Dev); ok && time.Since(known.(diskCore).at) < diskCoreLife {
		return known.(diskCore).core
	}
	core := findDiskCore("/", st.Dev)
	diskCores.Store(st.Dev, diskCore{core, time.Now()})
	return core
}

func findDiskCore(root string, device uint64) int {
	dir, err := filepath.EvalSymlinks(filepath.Join(root, fmt.Sprintf("sys/dev/block/%d:%d", unix.Major(device), unix.Minor(device))))
	var irqs []os.DirEntry
	for ; err == nil && len(irqs) == 0 && len(dir) > len(root); dir = filepath.Dir(dir) {
		irqs, _ = os.ReadDir(filepath.Join(dir, "msi_irqs"))
	}
	busiest, most, all := "", 0, 0
	for _, irq := range irqs {
		taken := 0
		for count := range strings.SplitSeq(readLine(root, "sys/kernel/irq", irq.Name(), "per_cpu_count"), ",") {
			n, _ := strconv.Atoi(count)
			taken += n
		}
		if all += taken; taken > most {
			busiest, most = irq.Name(), taken
		}
	}
	core, err := strconv.Atoi(readLine(root, "proc/irq", busiest, "effective_affinity_list"))
	if err != nil || most <= all*9/10 {
		return -1
	}
	return core
}

// readLine returns "" for a file that cannot be read.
func readLine(path ...string) string {
	text, _ := os.ReadFile(filepath.Join(path...))
	return strings.TrimSpace(string(text))
}
