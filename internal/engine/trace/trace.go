// Package trace is the record of one part's wake: which pages it touched, when, and for which requests.
// A node that records reads nothing ahead, so every first touch shows. A trace holds addresses and
// request paths, but no content.
package trace

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/fxamacker/cbor/v2"

	"tidewell/internal/codec"
	"tidewell/internal/engine/image"
)

// Wake is one part's life from a restore to its end.
type Wake struct {
	Number   int // how many wakes the image has been through
	Memories []Memory
	Faults   []Fault // in order of time
	Requests []Request
	// Heirs says which of Memories each memory of the next image continues, or -1.
	Heirs []int
}

// Memory is an address space or a shared object, as the image had it.
type Memory struct {
	image.Memory
	Shared bool
	Places []Place // of all its pages, in page order
}

// Place says that Count pages from Page on lie on the disk from Position on; see image.Position.
type Place struct {
	_               struct{} `cbor:",toarray"`
	Page            uint64
	Position, Count int
}

// Fault is the first touch of a page. Times count from when the image was opened.
type Fault struct {
	_         struct{} `cbor:",toarray"`
	At, Until time.Duration
	Memory    int
	Process   int // differs between forks, which each touch the page anew
	Page      uint64
	Offset    int
	Zeros     bool // the page had no content
}

// Request is one that the stack served.
type Request struct {
	_         struct{} `cbor:",toarray"`
	At, Until time.Duration
	Path      string
}

const suffix = ".trace"

// Write stores the trace in a folder that has only that part's.
func (w *Wake) Write(dir string) error {
	encoded, err := cbor.Marshal(w)
	if err == nil {
		err = os.MkdirAll(dir, 0o700)
	}
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, fmt.Sprintf("%06d%s", w.Number, suffix)), encoded, 0o600)
}

// Read returns a part's wakes in order.
func Read(dir string) (wakes []*Wake, err error) {
	paths, err := filepath.Glob(filepath.Join(dir, "*"+suffix))
	for _, path := range paths {
		w := new(Wake)
		encoded, err := os.ReadFile(path)
		if err == nil {
			err = codec.Decode(encoded, w)
		}
		if err != nil {
			return nil, fmt.Errorf("read %s: %w", path, err)
		}
		wakes = append(wakes, w)
	}
	return wakes, err
}
