// Package statefile stores one CBOR value in a checksummed file that is replaced
// as a whole.
//
//	format name and version, "\n" | CRC-32C of the value, u32 | value
package statefile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/google/renameio/v2"

	"tidewell/internal/codec"
)

// Format names a kind of file and its version, such as "tidewell identity 1".
type Format string

const (
	// MaxBytes bounds a file.
	MaxBytes = 256 << 20
	// A disk that fails for a moment has lost nothing.
	readTries, readPause = 3, 100 * time.Millisecond
)

// ErrDamaged reports bytes that are not a whole value of the expected format.
var ErrDamaged = errors.New("damaged, or written by another version")

// ErrOtherFormat is the ErrDamaged of a file whose first line is not the format's name.
var ErrOtherFormat = fmt.Errorf("unknown first line: %w", ErrDamaged)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Encode returns the file's content.
func (f Format) Encode(value any) ([]byte, error) {
	body, err := cbor.Marshal(value)
	if err != nil {
		return nil, fmt.Errorf("encode %s: %w", f, err)
	}
	head := binary.BigEndian.AppendUint32([]byte(f+"\n"), crc32.Checksum(body, castagnoli))
	return append(head, body...), nil
}

// Decode reads r to its end into value.
func (f Format) Decode(r io.Reader, value any) error {
	content, err := io.ReadAll(io.LimitReader(r, MaxBytes))
	if err != nil {
		return fmt.Errorf("read %s: %w", f, err)
	}
	rest, ok := bytes.CutPrefix(content, []byte(f+"\n"))
	if !ok {
		return fmt.Errorf("verify %s: %w", f, ErrOtherFormat)
	}
	if len(rest) < 4 || binary.BigEndian.Uint32(rest) != crc32.Checksum(rest[4:], castagnoli) {
		return fmt.Errorf("verify %s: %w", f, ErrDamaged)
	}
	if err := codec.Decode(rest[4:], value); err != nil {
		return fmt.Errorf("decode %s: %w: %w", f, ErrDamaged, err)
	}
	return nil
}

// Load reads a file into value. A missing file gives fs.ErrNotExist, and one that the disk keeps failing to read, ErrDamaged.
func (f Format) Load(path string, value any) error {
	err := Reread(func() error { return f.loadOnce(path, value) })
	if IsDiskFault(err) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}

// Reread repeats a read that the disk has failed, since only a fault that lasts is damage.
func Reread(read func() error) error {
	for try := 1; ; try++ {
		if err := read(); !IsDiskFault(err) || try == readTries {
			return err
		}
		time.Sleep(readPause)
	}
}

func (f Format) loadOnce(path string, value any) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return f.Decode(file, value)
}

// Save replaces a file durably.
func (f Format) Save(path string, value any) error {
	content, err := f.Encode(value)
	if err != nil {
		return err
	}
	if err := Replace(path, content); err != nil {
		return fmt.Errorf("save %s: %w", f, err)
	}
	return nil
}

// Replace durably gives a file new content, which only its owner can read.
func Replace(path string, content []byte) error {
	dir := filepath.Dir(path)
	if err := renameio.WriteFile(path, content, 0o600, renameio.WithTempDir(dir)); err != nil {
		return err
	}
	return SyncDir(dir)
}

// SyncDir makes the names in a folder durable.
func SyncDir(dir string) error {
	file, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer file.Close()
	return file.Sync()
}
