// Package image stores the memory of sleeping process trees.
package image

import (
	"context"
	"errors"
	"io"

	"tidewell/internal/pace"
)

// ErrUnusable covers images that are missing, damaged, or not the one that the Ref names.
var ErrUnusable = errors.New("image is unusable")

// Ref names one image and pins its content. The zero Ref is "no image".
type Ref struct {
	Name   string   `cbor:"1,keyasint,omitempty"`
	Digest [16]byte `cbor:"2,keyasint"`
}

// IsZero reports whether r names no image.
func (r Ref) IsZero() bool { return r == Ref{} }

// BlockID names one version of one page, in every copy of an image.
type BlockID uint64

// Options say on whose account the disk is used, and where damaged blocks come from.
type Options struct {
	Pace  *pace.Scheduler // may be nil
	Stack string          // the key under which Pace counts this work
	// FetchBlock returns what ReadBlock returns on a node that holds another copy. It may be nil.
	FetchBlock func(ctx context.Context, ref Ref, id BlockID) ([]byte, error)
}

// Has reports whether dir holds the image, without reading its pages.
func Has(dir string, ref Ref) bool { return false }

// Prune removes all but the given images from dir. While the folder is in use it does nothing.
func Prune(dir string, keep ...Ref) error { return errors.ErrUnsupported }

// Compact gives back the space of replaced pages; ref stays valid. Call it in the
// background after Prune. It is cheap when there is nothing to gain, and yields to a wake.
func Compact(ctx context.Context, dir string, ref Ref, opts Options) error {
	return errors.ErrUnsupported
}

// Send offers the image to a Receive at the other end, and returns once that has it on disk.
func Send(ctx context.Context, peer io.ReadWriter, dir string, ref Ref, opts Options) error {
	return errors.ErrUnsupported
}

// Receive copies the image into dir, asking only for the blocks that dir lacks.
func Receive(ctx context.Context, peer io.ReadWriter, dir string, ref Ref, opts Options) error {
	return errors.ErrUnsupported
}

// ReadBlock returns one checked block, for another node's FetchBlock.
func ReadBlock(ctx context.Context, dir string, ref Ref, id BlockID) ([]byte, error) {
	return nil, errors.ErrUnsupported
}
