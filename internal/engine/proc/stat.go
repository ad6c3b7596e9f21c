package proc

import (
	"fmt"
	"strconv"
	"strings"
)

// Fields of a stat file, numbered as in proc_pid_stat(5).
const (
	StatParent           = 4
	StatTerminal         = 7
	StatFlags            = 9
	StatUserTicks        = 14
	StatSystemTicks      = 15
	StatChildUserTicks   = 16
	StatChildSystemTicks = 17
	StatStartTicks       = 22
	StatStartCode        = 26
	StatEndCode          = 27
	StatStartStack       = 28
	StatCaughtSignals    = 34
	StatExitSignal       = 38
	StatProcessor        = 39
	StatStartData        = 45
	StatEndData          = 46
	StatStartBreak       = 47
	StatArgStart         = 48
	StatArgEnd           = 49
	StatEnvStart         = 50
	StatEnvEnd           = 51
	StatExitCode         = 52
)

// ParseStat returns a process's name, and its stat file indexed by field number.
func ParseStat(text string) (name string, fields []uint64, err error) {
	start, end := strings.IndexByte(text, '('), strings.LastIndexByte(text, ')')
	fields = make([]uint64, 3, StatExitCode+1)
	for word := range strings.FieldsSeq(text[end+1:]) {
		n, _ := strconv.ParseUint(word, 10, 64) // the fields named here are unsigned
		fields = append(fields, n)
	}
	if start < 0 || end < start || len(fields) <= StatExitCode {
		return "", nil, fmt.Errorf("parse stat file %q", text)
	}
	return text[start+1 : end], fields, nil
}

// Stat reads and parses a process's stat file.
func Stat(pid int) (name string, fields []uint64, err error) {
	text, err := Read(pid, "stat")
	if err != nil {
		return "", nil, err
	}
	return ParseStat(text)
}

// ThreadStat is Stat for one thread, which spares the kernel a sum over all of them.
func ThreadStat(tid int) (name string, fields []uint64, err error) {
	text, err := Read(tid, "task/"+strconv.Itoa(tid)+"/stat")
	if err != nil {
		return "", nil, err
	}
	return ParseStat(text)
}

// IsAtWork is true of a thread that waits for a processor, a disk, the pager or a volume. The last two sleep as an idle one does.
// read returns a file of the thread's, or nothing if it is gone.
func IsAtWork(read func(file string) string) bool {
	stat := read("stat")
	state := stat[strings.LastIndexByte(stat, ')')+1:]
	if state == "" || strings.HasPrefix(state, " Z") {
		return false
	} else if !strings.HasPrefix(state, " S") {
		return true
	}
	where := read("wchan")
	return where == "handle_userfault" || where == "request_wait_answer" || where == "0" // the last has not left its processor yet
}
