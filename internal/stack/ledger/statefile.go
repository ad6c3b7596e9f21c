package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"tidewell/internal/failpoint"
	"tidewell/internal/store/group"
	"tidewell/internal/store/statefile"
)

const (
	stateFile                         = "state"
	patchedStateFile                  = "state.patched" // as of the last diff
	stateFormat      statefile.Format = "tidewell ledger 1"
)

// readState returns a state that was saved in dir, or the empty State if there is none.
func readState(dir, name string) (s State, err error) {
	failpoint.Hit("state.read")
	switch err := stateFormat.Load(filepath.Join(dir, name), &s); {
	case err == nil, errors.Is(err, fs.ErrNotExist):
		return s, nil
	case errors.Is(err, statefile.ErrDamaged):
		return State{}, fmt.Errorf("%w: %w", group.ErrDamaged, err)
	default:
		return State{}, fmt.Errorf("read ledger state: %w", err)
	}
}

func writeState(dir, name string, s State) error {
	return stateFormat.Save(filepath.Join(dir, name), s)
}

// encodeState returns the head of a snapshot: the state file behind its length, a big-endian u32.
func encodeState(s State) ([]byte, error) {
	file, err := stateFormat.Encode(s)
	return append(binary.BigEndian.AppendUint32(nil, uint32(len(file))), file...), err
}

// decodeState reads no byte past the state's end.
func decodeState(r io.Reader) (s State, err error) {
	var size uint32
	if err := binary.Read(r, binary.BigEndian, &size); err != nil {
		return s, err
	}
	err = stateFormat.Decode(io.LimitReader(r, int64(size)), &s)
	return s, err
}
