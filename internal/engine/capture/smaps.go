package capture

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"strconv"
	"strings"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/pager"
	"tidewell/internal/engine/proc"
)

// mapping is an entry of /proc/pid/smaps.
type mapping struct {
	area
	device, inode uint64
	name          string
	changed       bool // it has private pages of its own
	lazilyFreed   bool // some of those were given back with MADV_FREE
	mayWrite      bool // writes can reach its file
	wasMisnamed   bool // see proc.Sight
	oddFlag       string
	gaps          []pager.Gap // see joinScattered

	residentBytes, touchedBytes, hugeBytes uint64
	ownBytes                               uint64 // its share of the resident pages
}

// flagTraits has every VmFlags entry that can be restored. Those without a trait
// follow from the protection or the backing, or are the pager's own doing.
var flagTraits = map[string]traits{
	"rd": 0, "wr": 0, "ex": 0, "sh": 0, "mr": 0, "mw": 0, "me": 0, "ms": 0, "ac": 0, "sd": 0, "um": 0, "uw": 0, "lf": 0,
	"gd": growsDown, "nr": noReserve, "dp": droppable, "lo": locked, "sl": sealed, "dc": dontFork, "wf": wipeOnFork,
	"dd": dontDump, "hg": hugePages, "nh": noHugePages, "mg": mergeable, "rr": readRandomly, "sr": readInOrder,
}

// mostMappings bounds what a tree's mappings cost the node, which is some hundred bytes for each.
const mostMappings = 250_000

// readMappings adds their number to the tree's total.
func readMappings(ctx context.Context, pid int, total *atomic.Int64) (list []mapping, err error) {
	err = eachMapping(pid, func(m *mapping) error {
		if total.Add(int64((m.size()-1)/m.pieceBytes()+1)) > mostMappings {
			return unsupported("more than %d mappings in all its processes", mostMappings)
		}
		list = append(list, *m)
		return context.Cause(ctx)
	})
	return list, err
}

// eachMapping passes use the same mapping each time, with other content.
func eachMapping(pid int, use func(*mapping) error) error {
	return proc.With(pid, "smaps", func(file io.Reader) error {
		lines := bufio.NewScanner(file)
		lines.Buffer(make([]byte, 16<<10), bufio.MaxScanTokenSize)
		lines.Split(scanWholeLines)
		var m mapping
		sight := proc.SightOf(pid)
		for lines.Scan() {
			var err error
			if line := lines.Bytes(); len(line) == 0 || line[0] < 'A' || 'Z' < line[0] {
				if m, err = parseMapping(string(line), sight); err != nil {
					err = fmt.Errorf("parse %q: %w", line, err)
				}
			} else if m.parseDetail(line); bytes.HasPrefix(line, []byte("VmFlags:")) { // an entry's last line
				err = use(&m)
			}
			if err != nil {
				return err
			}
		}
		return lines.Err()
	})
}

// scanWholeLines is bufio.ScanLines, but keeps a carriage return, in which a file's name may end.
func scanWholeLines(data []byte, _ bool) (advance int, line []byte, err error) {
	if line, _, found := bytes.Cut(data, []byte("\n")); found {
		return len(line) + 1, line, nil
	}
	return 0, nil, nil
}

// parseMapping reads "start-end perms offset major:minor inode name".
func parseMapping(rest string, sight *proc.Sight) (m mapping, err error) {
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
	shown := proc.Mapped{Device: unix.Mkdev(uint32(number(":", 16)), uint32(number(" ", 16))), Inode: number(" ", 10)}
	shown.Name = strings.TrimLeft(rest, " ")
	seen := sight.Of(shown)
	m.device, m.inode, m.name, m.wasMisnamed = seen.Device, seen.Inode, seen.Name, seen != shown
	return m, err
}

func (m *mapping) parseDetail(line []byte) {
	key, value, _ := bytes.Cut(line, []byte(":"))
	switch string(key) {
	case "Anonymous", "Swap":
		m.changed = m.changed || !bytes.HasSuffix(value, []byte(" 0 kB"))
	case "LazyFree":
		m.lazilyFreed = parseSize(value) > 0
	case "Rss":
		m.residentBytes = parseSize(value)
	case "Pss":
		m.ownBytes = parseSize(value)
	case "Referenced":
		m.touchedBytes = parseSize(value)
	case "AnonHugePages", "ShmemPmdMapped":
		m.hugeBytes += parseSize(value)
	case "ProtectionKey":
		number, _ := strconv.Atoi(string(bytes.TrimSpace(value)))
		m.Protection |= uint8(number) << keyShift
	case "VmFlags":
		for flag := range strings.FieldsSeq(string(value)) {
			trait, known := flagTraits[flag]
			m.Traits |= trait
			m.mayWrite = m.mayWrite || flag == "sh"
			if !known {
				m.oddFlag = flag
			}
		}
	}
}

// parseSize returns the bytes in "  12 kB".
func parseSize(value []byte) (size uint64) {
	for _, c := range value {
		if '0' <= c && c <= '9' {
			size = 10*size + uint64(c-'0')
		}
	}
	return size << 10
}

func (m *mapping) isSharedAnonymous() bool {
	return m.name == "/dev/zero"+proc.DeletedSuffix || m.name == "/memfd:"+pager.SharedName+proc.DeletedSuffix || strings.HasPrefix(m.name, "[anon_shmem:")
}

func (m *mapping) isKernels() bool {
	return m.name == "[vdso]" || m.name == "[vsyscall]" || strings.HasPrefix(m.name, "[vvar")
}
