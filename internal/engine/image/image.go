package image

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"tidewell/internal/damage"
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

// Options say on whose account the disk is used, and where damaged blocks come from.
type Options struct {
	Pace *pace.Scheduler // may be nil
	// Dispensable says that nobody waits for what is written, which then leaves as much of the disk free as it takes.
	Dispensable bool
	Stack       string // the key under which Pace counts this work
	// CopyFreeBytes, if set, returns the room on the disk that a copy of a new image may have to fit.
	CopyFreeBytes func() int64
	// FetchBlock returns what ReadBlock returns on a node that holds another copy. It may be nil.
	FetchBlock func(ctx context.Context, ref Ref, id BlockID) ([]byte, error)
}

// Image is an open image. Its files are not deleted until Close. Reads may run concurrently.
type Image struct {
	Content // read-only

	folder      *folder
	ref         Ref
	opts        Options
	encoded     []byte // Content, as Ref.Digest covers it
	placement   placement
	layers      []*os.File // in the order of placement.layers
	hot         hotSet
	given       givenPages
	bytesRead   atomic.Int64
	healed      atomic.Int64
	besideTurns *semaphore.Weighted // see LoadBeside
}

// Open checks the manifest against ref, and that every file is there in full.
// Blocks are checked as they are read.
func Open(dir string, ref Ref, opts Options) (*Image, error) {
	img := &Image{ref: ref, opts: opts}
	if err := img.open(dir); err != nil {
		img.Close()
		if damage.Proved(err) {
			err = fmt.Errorf("%w: %w", ErrUnusable, err)
		}
		return nil, err
	}
	return img, nil
}

func (img *Image) open(dir string) (err error) {
	img.besideTurns = semaphore.NewWeighted(int64(BesideCores()))
	if !isName(img.ref.Name) {
		return fmt.Errorf("%q is not the name of an image", img.ref.Name)
	}
	if img.folder, err = openFolder(dir); err != nil {
		return err
	}
	m, err := readManifest(filepath.Join(dir, img.ref.Name+manifestSuffix))
	if err != nil {
		return err
	}
	img.bytesRead.Add(int64(m.fileBytes))
	img.encoded, img.placement = m.content, m.placement
	if img.Content, err = decodeContent(m.content, img.ref); err != nil {
		return err
	}
	for i, l := range img.placement.layers {
		f, err := openPadded(filepath.Join(dir, l.fileName()), img.placement.indexes[i].bytes)
		if err != nil {
			return err
		}
		img.layers = append(img.layers, f)
	}
	if err := img.openHot(); err != nil {
		return err
	}
	if files := img.files(); len(files) > 0 {
		img.folder.learnSector(files[0])
	}
	return nil
}

func (img *Image) files() []*os.File { return slices.Concat(img.layers, img.hot.files) }

// BytesRead returns how much has been read from disk so far.
func (img *Image) BytesRead() int64 { return img.bytesRead.Load() }

// Healed returns how many damaged blocks of the layers have come from another copy.
func (img *Image) Healed() int64 { return img.healed.Load() }

// Close releases the files. No read may be running.
func (img *Image) Close() {
	img.folder.close()
	for _, f := range img.files() {
		f.Close()
	}
}

// Listed reports whether dir has the image's manifest, which gets its name last. It reads no file.
func Listed(dir string, ref Ref) bool {
	_, err := os.Stat(filepath.Join(dir, ref.Name+manifestSuffix))
	return err == nil
}

// ReadMeta returns the image's Meta, and reads only its manifest.
func ReadMeta(dir string, ref Ref) ([]byte, error) {
	m, err := readManifest(filepath.Join(dir, ref.Name+manifestSuffix))
	if err != nil {
		return nil, err
	}
	content, err := decodeContent(m.content, ref)
	return content.Meta, err
}

// Has reports whether dir holds the image, without reading its pages.
func Has(dir string, ref Ref) bool { return check(dir, ref) == nil }

func check(dir string, ref Ref) error {
	img, err := Open(dir, ref, Options{})
	if err == nil {
		img.Close()
	}
	return err
}
