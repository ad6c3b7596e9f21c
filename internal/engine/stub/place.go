package stub

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// Offset returns how far from the table's start the next step will be.
func (t *Table) Offset() int { return len(t.entries) }

// Size is the number of bytes that Place needs.
func (t *Table) Size() int { return t.BulkOffset() + t.bulkBytes }

// BulkOffset returns how far from the table's start the bulk is.
func (t *Table) BulkOffset() int { return len(t.entries) + len(t.data) }

// Place writes the table to memory, which its process will see at base, a
// multiple of 64. Results are read from memory afterwards.
func (t *Table) Place(memory []byte, base uint64, key Key) error {
	if t.err != nil {
		return t.err
	}
	if t.Size() > len(memory) {
		return fmt.Errorf("place table: %d bytes do not fit in %d", t.Size(), len(memory))
	}
	t.memory = memory
	dataAt := copy(memory, t.entries)
	end := dataAt + copy(memory[dataAt:], t.data)
	for _, content := range t.bulk {
		end += wholeWords(copy(memory[end:], content))
	}
	for _, l := range t.links {
		at, to := l.at, l.to
		if l.inData {
			at += dataAt
		}
		switch l.target {
		case toData:
			to += dataAt
		case toBulk:
			to += t.BulkOffset()
		case toLabel:
			if to = t.labels[to] * entryBytes; to < 0 {
				return fmt.Errorf("place table: label %d was never marked", l.to)
			}
		}
		le.PutUint64(memory[at:], base+uint64(to))
	}
	t.setKey(key)
	return nil
}

func (t *Table) setKey(key Key) {
	for _, at := range t.secrets {
		le.PutUint64(t.memory[at:], uint64(key))
	}
}

// WipeKey takes the key out of a placed table, before a tenant can read it.
func (t *Table) WipeKey() { t.setKey(0) }

// Data returns n bytes of the placed table's data.
func (t *Table) Data(ref Ref, n int) []byte { return t.memory[len(t.entries)+int(ref):][:n] }

// Result returns what the step returned when it ran. Errors are negative.
func (s Step) Result() int64 {
	return int64(le.Uint64(s.table.memory[s.index*entryBytes+atResult:]))
}

// Err returns the failure of the first step that failed, wrapping its unix.Errno.
func (t *Table) Err() error {
	for at := 0; at < len(t.entries); at += entryBytes {
		if t.memory[at+atFailed] == 0 {
			continue
		}
		step := Step{t, at / entryBytes}
		what, ok := t.notes[step.index]
		if !ok {
			what = fmt.Sprintf("system call %d(%#x, %#x)", le.Uint16(t.entries[at:]),
				le.Uint64(t.memory[at+atArguments:]), le.Uint64(t.memory[at+atArguments+8:]))
		}
		if step.Result() >= 0 {
			return fmt.Errorf("%s: unexpected result %d", what, step.Result())
		}
		return fmt.Errorf("%s: %w", what, unix.Errno(-step.Result()))
	}
	return nil
}
