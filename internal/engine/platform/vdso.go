package platform

import (
	"bytes"
	"debug/elf"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/zeebo/xxh3"
)

// VDSO is the library that the kernel maps into every process.
type VDSO struct {
	// Code is its ELF file, without the notes that name the kernel's build.
	Code []byte `cbor:"1,keyasint"`
	// DataBytes has the size of each [vvar] area. They lie just before Code.
	DataBytes []uint64 `cbor:"2,keyasint"`
}

// Digest is the same for two that can take each other's place.
func (v VDSO) Digest() uint64 { return xxh3.Hash(fmt.Append(bytes.Clone(v.Code), v.DataBytes)) }

func ownVDSO() (v VDSO, err error) {
	areas, err := os.ReadFile("/proc/self/maps")
	if err != nil {
		return v, err
	}
	for line := range strings.Lines(string(areas)) {
		var start, end uint64
		if _, err := fmt.Sscanf(line, "%x-%x", &start, &end); err != nil {
			return v, err
		}
		if strings.Contains(line, " [vvar") {
			v.DataBytes = append(v.DataBytes, end-start)
		} else if strings.HasSuffix(line, " [vdso]\n") {
			v.Code, err = codeAt(start, end)
			return v, err
		}
	}
	return v, errors.New("this process has none")
}

func codeAt(start, end uint64) ([]byte, error) {
	memory, err := os.Open("/proc/self/mem")
	if err != nil {
		return nil, err
	}
	defer memory.Close()
	code, err := io.ReadAll(io.NewSectionReader(memory, int64(start), int64(end-start)))
	if err != nil {
		return nil, err
	}
	file, err := elf.NewFile(bytes.NewReader(code))
	if err != nil {
		return nil, err
	}
	for _, segment := range file.Progs {
		if segment.Type == elf.PT_NOTE {
			clear(code[segment.Off:][:segment.Filesz])
		}
	}
	return code, nil
}
