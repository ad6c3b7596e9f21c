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
// string or a []byte is passed as the address of a copy. A []byte must not change
// before Place.
//
// In memory the entries come first, then the data, then the bulk: large []byte
// arguments, which are copied only once.
//
// The zero Table is empty and ready for use.
type Table struct {
	entries   []byte
	data      []byte
	bulk      [][]byte
	bulkBytes int
	labels    []int // entry index by Label
	links     []link
	notes     map[int]string
	secrets   []int  // offsets in entries where the stub's key goes
	taken     []int  // the node's descriptors that travel with the table
	memory    []byte // where the table was placed
	err       error
}

// minBulkBytes is the size from which a []byte argument goes to the bulk.
const minBulkBytes = 1024

// section says what a link points into.
type section uint8

const (
	toEntries section = iota
	toLabel
	toData
	toBulk
)

// link is a word that holds an address, which is known once the table is placed.
type link struct {
	inData bool
	target section
	at, to int
}

// Grow makes room for about that many more steps, to save copying.
func (t *Table) Grow(steps int) {
	t.entries = slices.Grow(t.entries, steps*entryBytes)
	t.data = slices.Grow(t.data, steps*entryBytes/2)
	t.links = slices.Grow(t.links, steps/2)
}

// Space reserves n zero bytes of data, aligned to 8.
func (t *Table) Space(n int) Ref {
	ref := Ref(len(t.data))
	t.data = append(t.data, make([]byte, wholeWords(n))...)
	return ref
}

func wholeWords(bytes int) int { return (bytes + 7) &^ 7 }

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
		if len(v) < minBulkBytes {
			return t.value(inData, at, t.Bytes(v))
		}
		t.links = append(t.links, link{inData: inData, at: at, target: toBulk, to: t.bulkBytes})
		t.bulk, t.bulkBytes = append(t.bulk, v), t.bulkBytes+wholeWords(len(v))
	case Ref:
		t.links = append(t.links, link{inData: inData, at: at, target: toData, to: int(v)})
	case Label:
		t.links = append(t.links, link{inData: inData, at: at, target: toLabel, to: int(v)})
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
			t.links = append(t.links, link{at: slot, target: toEntries, to: step.index*entryBytes + atResult})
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
