package capture

import (
	"fmt"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// mapping is an entry of /proc/pid/smaps.
type mapping struct {
	area
	device, inode uint64
	name          string
	changed       bool // it has private pages of its own
	mayWrite      bool // writes can reach its file
	oddFlag       string
}

// flagTraits has every VmFlags entry that can be restored. Those without a trait
// follow from the protection or the backing, or are the pager's own doing.
var flagTraits = map[string]traits{
	"rd": 0, "wr": 0, "ex": 0, "sh": 0, "mr": 0, "mw": 0, "me": 0, "ms": 0, "ac": 0, "sd": 0, "um": 0, "uw": 0, "lf": 0,
	"gd": growsDown, "nr": noReserve, "dp": droppable, "lo": locked, "sl": sealed, "dc": dontFork, "wf": wipeOnFork,
	"dd": dontDump, "hg": hugePages, "nh": noHugePages, "mg": mergeable, "rr": readRandomly, "sr": readInOrder,
}

func readMappings(pid int) ([]mapping, error) {
	text, err := readProc(pid, "smaps")
	if err != nil {
		return nil, err
	}
	var list []mapping
	for line := range strings.Lines(text) {
		if first := line[0]; first >= 'A' && first <= 'Z' && len(list) > 0 {
			list[len(list)-1].parseDetail(line)
			continue
		}
		m, err := parseMapping(line)
		if err != nil {
			return nil, fmt.Errorf("parse mapping %q of process %d: %w", line, pid, err)
		}
		list = append(list, m)
	}
	return list, nil
}

// parseMapping reads "start-end perms offset major:minor inode name".
func parseMapping(line string) (m mapping, err error) {
	rest := strings.TrimSuffix(line, "\n")
	next := func(separator string) (word string) {
		word, rest, _ = strings.Cut(rest, separator)
		return word
	}
	number := func(separator string, base int) uint64 {
		n, bad := strconv.ParseUint(next(separator), base, 64)
		if bad != nil {
			err = bad
		}
		return n
	}
	m.Start, m.End = number("-", 16), number(" ", 16)
	for _, permission := range next(" ") {
		switch permission {
		case 'r':
			m.Protection |= unix.PROT_READ
		case 'w':
			m.Protection |= unix.PROT_WRITE
		case 'x':
			m.Protection |= unix.PROT_EXEC
		case 's':
			m.Traits |= isShared
		}
	}
	m.Offset = number(" ", 16)
	m.device = unix.Mkdev(uint32(number(":", 16)), uint32(number(" ", 16)))
	m.inode = number(" ", 10)
	m.name = strings.TrimLeft(rest, " ")
	return m, err
}

func (m *mapping) parseDetail(line string) {
	key, value, _ := strings.Cut(line, ":")
	switch key {
	case "Anonymous", "Swap":
		m.changed = m.changed || strings.TrimSpace(value) != "0 kB"
	case "ProtectionKey":
		number, _ := strconv.Atoi(strings.TrimSpace(value))
		m.Protection |= uint8(number) << keyShift
	case "VmFlags":
		for flag := range strings.FieldsSeq(value) {
			trait, known := flagTraits[flag]
			m.Traits |= trait
			m.mayWrite = m.mayWrite || flag == "sh"
			if !known {
				m.oddFlag = flag
			}
		}
	}
}

func (m *mapping) isKernels() bool {
	return m.name == "[vdso]" || m.name == "[vsyscall]" || strings.HasPrefix(m.name, "[vvar")
}
