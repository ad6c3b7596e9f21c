package capture

import (
	"path"
	"time"

	"golang.org/x/sys/unix"
)

// PostgreSQL keeps its deadlines on the wall clock, and at any alarm acts on all that have passed. So where its
// alarm skips a sleep, they must move on too. They are in one table, whose rows begin with their own numbers.

// postgresTimeouts says where each process of a server has that table.
type postgresTimeouts struct{ address, rowBytes uint64 }

const (
	timeoutRows                                   = 20 // no release has fewer
	timeoutActiveAt, timeoutStartAt, timeoutEndAt = 4, 16, 24
	postgresSearchBytes                           = 1 << 20
	postgresEpochMicros                           = 946684800e6
)

// timeoutRowBytes are those of releases from 15, and of earlier ones.
var timeoutRowBytes = []uint64{40, 32}

// isTimeoutTable wants the numbers in order, and each deadline that is in force to have been set in our time.
func isTimeoutTable(b []byte, rowBytes uint64) bool {
	for i := range uint64(timeoutRows) {
		row := b[i*rowBytes:]
		startMicros := int64(le.Uint64(row[timeoutStartAt:])) + postgresEpochMicros
		if uint64(le.Uint32(row)) != i || row[timeoutActiveAt] > 1 || row[timeoutActiveAt] == 1 && startMicros < year2020Ns/1000 {
			return false
		}
	}
	return true
}

// read returns nil unless the table is there.
func (t postgresTimeouts) read(pid int) []byte {
	if t.rowBytes < timeoutRowBytes[1] || t.rowBytes > timeoutRowBytes[0] {
		return nil
	}
	table := make([]byte, timeoutRows*t.rowBytes)
	if copyMemory(unix.ProcessVMReadv, pid, t.address, table) != nil || !isTimeoutTable(table, t.rowBytes) {
		return nil
	}
	return table
}

func findTimeoutTable(p *liveProcess) postgresTimeouts {
	start, page := p.saved.Landmarks[landmarkDataEnd]&^(pageBytes-1), make([]byte, pageBytes)
	var seen []byte
	for at := uint64(0); len(seen) < postgresSearchBytes && copyMemory(unix.ProcessVMReadv, p.pid, start+uint64(len(seen)), page) == nil; {
		for seen = append(seen, page...); at+timeoutRows*timeoutRowBytes[0] <= uint64(len(seen)); at += 8 {
			for _, rowBytes := range timeoutRowBytes {
				if isTimeoutTable(seen[at:], rowBytes) {
					return postgresTimeouts{start + at, rowBytes}
				}
			}
		}
	}
	return postgresTimeouts{}
}

// findPostgresTimeouts returns the table of each process that awaits an alarm, by pid. It may bring pages in.
func (s *saver) findPostgresTimeouts(earlier *tree) map[int][2]uint64 {
	var table postgresTimeouts
	if earlier.Descriptors != nil {
		for _, known := range earlier.Descriptors.PostgresTimeouts {
			table = postgresTimeouts{known[0], known[1]}
		}
	}
	found := map[int][2]uint64{}
	for _, p := range s.live {
		awaitsAlarm := p.saved.IntervalTimers[unix.ITIMER_REAL] != [4]int64{} || len(p.saved.Pending) > 0
		if !awaitsAlarm || path.Base(s.tree.Files[p.saved.Executable].Path) != "postgres" {
			continue
		}
		if table.read(p.pid) == nil {
			table = findTimeoutTable(p)
		}
		found[p.innerID] = [2]uint64{table.address, table.rowBytes}
	}
	return found
}

// putOffPostgresTimeouts moves the deadlines of a process that has yet to run.
func putOffPostgresTimeouts(pid int, where [2]uint64, skipped time.Duration) {
	t := postgresTimeouts{where[0], where[1]}
	table := t.read(pid)
	if table == nil {
		return
	}
	for row := table; len(row) > 0; row = row[t.rowBytes:] {
		if row[timeoutActiveAt] == 1 {
			le.PutUint64(row[timeoutEndAt:], le.Uint64(row[timeoutEndAt:])+uint64(skipped.Microseconds()))
		}
	}
	_ = copyMemory(unix.ProcessVMWritev, pid, t.address, table) // it fails only if the process has died
}
