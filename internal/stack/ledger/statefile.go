package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"tidewell/internal/damage"
	"tidewell/internal/failpoint"
	"tidewell/internal/format"
	"tidewell/internal/store/group"
	"tidewell/internal/store/statefile"
)

const (
	stateFile        = "state"
	patchedStateFile = "state.patched" // as of the last diff

	// Releases that know no level would drop a later one's fields. They refuse this format instead.
	stateFormat       statefile.Format = "tidewell ledger 2"
	oldestStateFormat statefile.Format = "tidewell ledger 1"
)

func (s State) fileFormat() statefile.Format {
	if s.Level > format.Oldest {
		return stateFormat
	}
	return oldestStateFormat
}

// inEitherFormat returns the state that read finds, unless it is of a level that this program does not know.
func inEitherFormat(read func(statefile.Format, *State) error) (s State, err error) {
	if err = read(stateFormat, &s); errors.Is(err, statefile.ErrOtherFormat) {
		err = read(oldestStateFormat, &s)
	}
	if s.Level > format.Current {
		return State{}, fmt.Errorf("format %d needs a newer Tidewell", s.Level)
	}
	return s, err
}

// readState returns a state that was saved in dir, or the empty State if there is none.
func readState(dir, name string) (s State, err error) {
	failpoint.Hit("state.read")
	s, err = inEitherFormat(func(f statefile.Format, s *State) error { return f.Load(filepath.Join(dir, name), s) })
	switch {
	case err == nil, errors.Is(err, fs.ErrNotExist):
		return s, nil
	case errors.Is(err, statefile.ErrDamaged):
		return State{}, fmt.Errorf("%w: %w", group.ErrDamaged, err)
	default:
		return State{}, fmt.Errorf("read ledger state: %w", err)
	}
}

func writeState(dir, name string, s State) error {
	return damage.WaitOut(func() error { return s.fileFormat().Save(filepath.Join(dir, name), s) })
}

// encodeState returns the head of a snapshot: the state file behind its length, a big-endian u32.
func encodeState(s State) ([]byte, error) {
	file, err := s.fileFormat().Encode(s)
	return append(binary.BigEndian.AppendUint32(nil, uint32(len(file))), file...), err
}

// decodeState reads no byte past the state's end.
func decodeState(r io.Reader) (s State, err error) {
	var size uint32
	if err := binary.Read(r, binary.BigEndian, &size); err != nil {
		return s, err
	}
	file, err := io.ReadAll(io.LimitReader(r, min(int64(size), statefile.MaxBytes)))
	if err != nil {
		return s, err
	}
	return inEitherFormat(func(f statefile.Format, s *State) error { return f.Decode(bytes.NewReader(file), s) })
}
