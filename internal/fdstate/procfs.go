package fdstate

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// fdInfo is the text of a /proc file made of "key: value" lines.
type fdInfo string

func readFDInfo(pid, number int) (fdInfo, error) {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/fdinfo/%d", pid, number))
	return fdInfo(text), err
}

// lines returns what follows prefix on each line that starts with it.
func (f fdInfo) lines(prefix string) []string {
	var found []string
	for line := range strings.Lines(string(f)) {
		if rest, ok := strings.CutPrefix(line, prefix); ok {
			found = append(found, strings.TrimSpace(rest))
		}
	}
	return found
}

func (f fdInfo) text(key string) string {
	if found := f.lines(key + ":"); len(found) > 0 {
		return found[0]
	}
	return ""
}

// number returns the last number given for key, or 0 if there is none. The last
// of a list of pids is the one in the innermost namespace.
func (f fdInfo) number(key string, base int) uint64 {
	text := f.text(key)
	n, _ := strconv.ParseUint(text[strings.LastIndexAny(text, " \t")+1:], base, 64)
	return n
}

func descriptorNumbers(pid int) ([]int, error) {
	entries, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid))
	if err != nil {
		return nil, fmt.Errorf("list descriptors: %w", err)
	}
	numbers := make([]int, len(entries))
	for i, e := range entries {
		if numbers[i], err = strconv.Atoi(e.Name()); err != nil {
			return nil, fmt.Errorf("list descriptors: %w", err)
		}
	}
	slices.Sort(numbers)
	return numbers, nil
}

// readMounts returns a process's mounts by id.
func readMounts(pid int) (map[int]*mountinfo.Info, error) {
	f, err := os.Open(fmt.Sprintf("/proc/%d/mountinfo", pid))
	if err != nil {
		return nil, fmt.Errorf("list mounts: %w", err)
	}
	defer f.Close()
	list, err := mountinfo.GetMountsFromReader(f, nil)
	if err != nil {
		return nil, fmt.Errorf("list mounts: %w", err)
	}
	mounts := make(map[int]*mountinfo.Info, len(list))
	for _, m := range list {
		mounts[m.ID] = m
	}
	return mounts, nil
}

func isFUSE(m *mountinfo.Info) bool { return m != nil && strings.HasPrefix(m.FSType, "fuse") }

func deviceOf(m *mountinfo.Info) uint64 { return unix.Mkdev(uint32(m.Major), uint32(m.Minor)) }

// userDevice converts a device number from the kernel's own encoding, which
// fdinfo and socket diagnostics let out.
func userDevice(kernel uint64) uint64 {
	return unix.Mkdev(uint32(kernel>>20), uint32(kernel&(1<<20-1)))
}

func rootOf(pid int) string { return fmt.Sprintf("/proc/%d/root", pid) }
