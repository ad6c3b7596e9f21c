package stub

import (
	"encoding/binary"
	"fmt"
	"reflect"
	"slices"

	"golang.org/x/sys/unix"
)

// An entry is one step of a table, 64 bytes in little-endian order:
//
//	0  system call number, 2 bytes    6   failed: set by the runner
//	2  operation                      7   exact: the result must be what is already there
//	3  mask of indirect arguments     8   six arguments
//	4  two allowed errors             56  result: set by the runner
const (
	entryBytes   = 64
	atOperation  = 2
	atIndirect   = 3
	atAllowed    = 4
	atFailed     = 6
	atExact      = 7
	atArguments  = 8
	atResult     = 56
	anyError     = 0xff
	maxArguments = 6
)

// The operations, as the runner numbers them.
const (
	opCall = iota
	opJumpIf
	opJump
	opAdd
	opOnError
	opSigreturn
	opEnter
	opSet
)

var le = binary.LittleEndian

// Ref is a place in a table's data. As an argument it stands for its address.
type Ref int

// Step is an entry of a table. As an argument it stands for the entry's result.
type Step struct {
	table *Table
	index int
}

// Label names an entry to jump to. As an argument it stands for its address.
type Label int

// Table is a list of system calls, with their data and simple branches, that
// another process runs. An argument is an integer, a Ref, a Step or a Label; a
// string or a []byte is copied into the data and passed by address.
//
// The zero Table is empty and ready for use.
type Table struct {
	entries []byte
	data    []byte
	labels  []int // entry index by Label
	links   []link
	notes   map[int]string
	secrets []int  // offsets in entries where the stub's key goes
	taken   []int  // the node's descriptors that travel with the table
	memory  []byte // where the table was placed
	err     error
}

// link is a word that holds an address, which is known once the table is placed.
type link struct {
	inData, toData bool
	toLabel        bool
	at, to         int
}

// Grow makes room for that many more steps and bytes of data, to save copying.
func (t *Table) Grow(steps, dataBytes int) {
	t.entries = slices.Grow(t.entries, steps*entryBytes)
	t.data = slices.Grow(t.data, steps*entryBytes/2+dataBytes)
	t.links = slices.Grow(t.links, steps/2)
}

// Space reserves n zero bytes of data, aligned to 8.
func (t *Table) Space(n int) Ref {
	ref := Ref(len(t.data))
	t.data = append(t.data, make([]byte, (n+7)&^7)...)
	return ref
}

// Align makes the next data start at a multiple of n, which is at most 64.
func (t *Table) Align(n int) { t.Space(-len(t.data) & (n - 1)) }

// Bytes copies b into the data.
func (t *Table) Bytes(b []byte) Ref {
	ref := t.Space(len(b))
	copy(t.data[ref:], b)
	return ref
}

// String copies s into the data, with a NUL after it.
func (t *Table) String(s string) Ref {
	ref := t.Space(len(s) + 1)
	copy(t.data[ref:], s)
	return ref
}

// Words lays out 64-bit words in the data. They are given like arguments, but
// cannot be Steps.
func (t *Table) Words(words ...any) Ref {
	ref := t.Space(8 * len(words))
	for i, w := range words {
		t.SetWord(ref+Ref(8*i), w)
	}
	return ref
}

// SetWord sets one word of the data, like Words.
func (t *Table) SetWord(at Ref, word any) {
	value := t.value(true, int(at), word)
	le.PutUint64(t.data[at:], value)
}

// value returns an integer argument, or records where an address must go.
func (t *Table) value(inData bool, at int, arg any) uint64 {
	switch v := arg.(type) {
	case int:
		return uint64(v)
	case int32:
		return uint64(v)
	case int64:
		return uint64(v)
	case uint32:
		return uint64(v)
	case uint64:
		return v
	case uintptr:
		return uint64(v)
	case unix.Signal:
		return uint64(v)
	case string:
		return t.value(inData, at, t.String(v))
	case []byte:
		return t.value(inData, at, t.Bytes(v))
	case Ref:
		t.links = append(t.links, link{inData: inData, at: at, toData: true, to: int(v)})
	case Label:
		t.links = append(t.links, link{inData: inData, at: at, toLabel: true, to: int(v)})
	default:
		// Formatting arg itself would move every argument of every step to the heap.
		t.err = fmt.Errorf("build table: an argument has type %v", reflect.TypeOf(arg))
	}
	return 0
}

func (t *Table) add(operation byte, number uintptr, args ...any) Step {
	at := len(t.entries)
	t.entries = append(t.entries, make([]byte, entryBytes)...)
	le.PutUint16(t.entries[at:], uint16(number))
	t.entries[at+atOperation] = operation
	if len(args) > maxArguments {
		t.err = fmt.Errorf("build table: %d arguments", len(args))
		args = nil
	}
	for i, arg := range args {
		slot := at + atArguments + 8*i
		if step, ok := arg.(Step); ok {
			t.entries[at+atIndirect] |= 1 << i
			t.links = append(t.links, link{at: slot, to: step.index*entryBytes + atResult})
			continue
		}
		le.PutUint64(t.entries[slot:], t.value(false, slot, arg))
	}
	return Step{t, at / entryBytes}
}

// Call adds a system call. If it fails, the table stops.
func (t *Table) Call(number uintptr, args ...any) Step {
	step := t.add(opCall, number, args...)
	if isKeyed(number) {
		t.secrets = append(t.secrets, step.index*entryBytes+atArguments+8*keyArgument)
	}
	return step
}

// Allow lets the step fail with up to two errors, or with any if none is given.
func (s Step) Allow(errs ...unix.Errno) Step {
	allowed := s.table.entries[s.index*entryBytes+atAllowed:][:2]
	allowed[0] = anyError
	for i, errno := range errs {
		allowed[i] = byte(errno)
	}
	return s
}

// Expect makes any other result a failure.
func (s Step) Expect(result int) Step {
	entry := s.table.entries[s.index*entryBytes:]
	entry[atExact] = 1
	le.PutUint64(entry[atResult:], uint64(result))
	return s
}

// Note says what the step is for, in the error that reports its failure.
func (s Step) Note(what string) Step {
	if s.table.notes == nil {
		s.table.notes = map[int]string{}
	}
	s.table.notes[s.index] = what
	return s
}

// NewLabel makes a label, which Mark must place.
func (t *Table) NewLabel() Label {
	t.labels = append(t.labels, -1)
	return Label(len(t.labels) - 1)
}

// Mark places the label at the next step.
func (t *Table) Mark(l Label) { t.labels[l] = len(t.entries) / entryBytes }

// Here returns a new label at the next step.
func (t *Table) Here() Label {
	l := t.NewLabel()
	t.Mark(l)
	return l
}

// Jump goes on at a label or an address.
func (t *Table) Jump(to any) { t.add(opJump, 0, to) }

// JumpIf jumps if the last result of this thread is value. Errors are negative.
func (t *Table) JumpIf(value any, to Label) { t.add(opJumpIf, 0, to, value) }

// OnError sets where this thread, and those it makes, go when a call fails.
func (t *Table) OnError(to any) { t.add(opOnError, 0, to) }

// Add atomically adds delta to a 32-bit word. Its result is the sum.
func (t *Table) Add(word any, delta int) Step { return t.add(opAdd, 0, word, delta) }

// set stores a 64-bit word.
func (t *Table) set(word Ref, value int) { t.add(opSet, 0, word, value) }

// Enter goes on at the entry at address entry, in the Runner at address code.
func (t *Table) Enter(code, entry uint64) { t.add(opEnter, 0, code, entry) }

// Sigreturn leaves the table for good: it loads the ucontext at frame.
func (t *Table) Sigreturn(frame Ref) { t.add(opSigreturn, 0, frame) }

// Offset returns how far from the table's start the next step will be.
func (t *Table) Offset() int { return len(t.entries) }

// Size is the number of bytes that Place needs.
func (t *Table) Size() int { return len(t.entries) + len(t.data) }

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
	copy(memory[dataAt:], t.data)
	for _, l := range t.links {
		at, to := l.at, l.to
		if l.inData {
			at += dataAt
		}
		if l.toData {
			to += dataAt
		} else if l.toLabel {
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
