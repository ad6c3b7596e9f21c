package proc

import (
	"strconv"
	"strings"
)

// Fields is the text of a file made of "key: value" lines, such as status or fdinfo.
type Fields string

// Status reads the status file of a process or a thread.
func Status(tid int) (Fields, error) {
	text, err := Read(tid, "status")
	return Fields(text), err
}

// FDInfo reads what the kernel shows of one descriptor.
func FDInfo(pid, fd int) (Fields, error) {
	text, err := Read(pid, "fdinfo/"+strconv.Itoa(fd))
	return Fields(text), err
}

// Text returns the first value given for key, or "" if there is none.
func (f Fields) Text(key string) string {
	rest, isFirst := strings.CutPrefix(string(f), key+":")
	if !isFirst {
		_, rest, _ = strings.Cut(string(f), "\n"+key+":")
	}
	value, _, _ := strings.Cut(rest, "\n")
	return strings.TrimSpace(value)
}

// Number returns the last number of key's value, or 0 if there is none. The last
// of a list of pids is the one in the innermost namespace.
func (f Fields) Number(key string, base int) uint64 {
	value := f.Text(key)
	n, _ := strconv.ParseUint(value[strings.LastIndexAny(value, " \t")+1:], base, 64)
	return n
}

// Int is Number for a decimal id or count.
func (f Fields) Int(key string) int { return int(f.Number(key, 10)) }

// Lines returns what follows prefix on each line that starts with it.
func (f Fields) Lines(prefix string) (found []string) {
	for line := range strings.Lines(string(f)) {
		if rest, ok := strings.CutPrefix(line, prefix); ok {
			found = append(found, strings.TrimSpace(rest))
		}
	}
	return found
}
