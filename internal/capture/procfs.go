package capture

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

func procPath(pid int, name string) string { return "/proc/" + strconv.Itoa(pid) + "/" + name }

// procFile is a file under /proc. os.File would add a stat and the poller, which
// cost more than reading most of them does.
type procFile int

func (f procFile) Read(b []byte) (int, error) {
	n, err := unix.Read(int(f), b)
	if n == 0 {
		err = io.EOF
	}
	return max(n, 0), err
}

func withProc(pid int, name string, read func(io.Reader) error) error {
	path := procPath(pid, name)
	fd, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err == nil {
		err = read(procFile(fd))
		unix.Close(fd)
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return nil
}

func readProc(pid int, name string) (string, error) {
	text := bytes.NewBuffer(make([]byte, 0, 4*bytes.MinRead))
	err := withProc(pid, name, func(file io.Reader) error {
		_, err := text.ReadFrom(file)
		return err
	})
	return text.String(), err
}

// listNumbers returns the numeric names in a folder under /proc/pid.
func listNumbers(pid int, name string) ([]int, error) {
	dir, err := os.Open(procPath(pid, name))
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	names, err := dir.Readdirnames(-1)
	return parseNumbers(names), err
}

func parseNumbers(words []string) (numbers []int) {
	for _, word := range words {
		if n, err := strconv.Atoi(word); err == nil {
			numbers = append(numbers, n)
		}
	}
	return numbers
}

// status is the text of a task's status file.
type status string

func readStatus(tid int) (status, error) {
	text, err := readProc(tid, "status")
	return status(text), err
}

// field returns the value of any line but the first.
func (s status) field(name string) string {
	_, rest, _ := strings.Cut(string(s), "\n"+name+":")
	value, _, _ := strings.Cut(rest, "\n")
	return strings.TrimSpace(value)
}

// number returns the field's last number: for ids, that of the innermost namespace.
func (s status) number(name string, base int) uint64 {
	value := s.field(name)
	n, _ := strconv.ParseUint(value[strings.LastIndexByte(value, '\t')+1:], base, 64)
	return n
}

func (s status) id(name string) int { return int(s.number(name, 10)) }

func (s status) hasExited() bool {
	state := s.field("State")
	return strings.HasPrefix(state, "Z") || strings.HasPrefix(state, "X")
}

// Fields of a process's stat file, numbered as in proc_pid_stat(5).
const (
	statTerminal   = 7
	statStartCode  = 26
	statEndCode    = 27
	statStartStack = 28
	statExitSignal = 38
	statStartData  = 45
	statEndData    = 46
	statStartBreak = 47
	statArgStart   = 48
	statArgEnd     = 49
	statEnvStart   = 50
	statEnvEnd     = 51
	statExitCode   = 52
)

// readStat returns a process's name, and its stat file indexed by field number.
func readStat(pid int) (name string, fields []uint64, err error) {
	text, err := readProc(pid, "stat")
	if err != nil {
		return "", nil, err
	}
	start, end := strings.IndexByte(text, '('), strings.LastIndexByte(text, ')')
	fields = make([]uint64, 3, statExitCode+1)
	for word := range strings.FieldsSeq(text[end+1:]) {
		n, _ := strconv.ParseUint(word, 10, 64) // the fields used here are unsigned
		fields = append(fields, n)
	}
	if start < 0 || end < start || len(fields) <= statExitCode {
		return "", nil, fmt.Errorf("parse stat of process %d: %q", pid, text)
	}
	return text[start+1 : end], fields, nil
}

// volumeDevices returns the devices of the FUSE mounts that a process sees. The
// node serves them, so it must not touch their files itself.
func volumeDevices(pid int) (map[uint64]bool, error) {
	text, err := readProc(pid, "mountinfo")
	if err != nil {
		return nil, err
	}
	devices := map[uint64]bool{}
	for line := range strings.Lines(text) {
		if !strings.Contains(line, " - fuse") {
			continue
		}
		var id, parent, major, minor uint32
		if _, err := fmt.Sscanf(line, "%d %d %d:%d", &id, &parent, &major, &minor); err != nil {
			return nil, fmt.Errorf("parse mount %q: %w", line, err)
		}
		devices[unix.Mkdev(major, minor)] = true
	}
	return devices, nil
}
