package sandbox

import (
	"bytes"
	"io"
	"io/fs"
	"iter"
	"os"
	"strconv"
	"strings"
	"time"
)

// clockTick is the unit of times in /proc.
const clockTick = 10 * time.Millisecond

// Member is a process of a cell. Its methods return zero once it has ended.
type Member struct {
	proc *os.Root
	pid  string
}

// Members yields the cell's processes, the stub among them. Each is valid during its turn.
func (c *Cell) Members() iter.Seq[Member] {
	return func(yield func(Member) bool) {
		proc, err := c.OpenDir("/proc")
		if err != nil {
			return // the cell has ended
		}
		defer proc.Close()
		entries, _ := fs.ReadDir(proc.FS(), ".")
		for _, entry := range entries {
			if _, err := strconv.Atoi(entry.Name()); err == nil && !yield(Member{proc, entry.Name()}) {
				return
			}
		}
	}
}

func (m Member) read(name string) []byte {
	file, err := m.proc.Open(m.pid + "/" + name)
	if err != nil {
		return nil
	}
	defer file.Close()
	text, _ := io.ReadAll(io.LimitReader(file, 1024))
	return text
}

// Title returns the start of the process's command line.
func (m Member) Title() string { return string(m.read("cmdline")) }

// CPU returns the time used by the process and by the children that it has reaped.
func (m Member) CPU() time.Duration {
	stat := m.read("stat")
	fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
	const first, end = 11, 15 // utime, stime, cutime and cstime, counted from the state
	var total time.Duration
	for i := first; i < min(end, len(fields)); i++ {
		ticks, _ := strconv.Atoi(fields[i])
		total += time.Duration(ticks) * clockTick
	}
	return total
}

// WrittenBytes returns how much the process has passed to write calls.
func (m Member) WrittenBytes() int64 {
	_, rest, _ := strings.Cut(string(m.read("io")), "wchar: ")
	count, _, _ := strings.Cut(rest, "\n")
	written, _ := strconv.ParseInt(count, 10, 64)
	return written
}
