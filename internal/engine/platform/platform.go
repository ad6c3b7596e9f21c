// Package platform says what binds a process image to a machine, and decides which machines can run it.
package platform

import (
	"errors"
	"fmt"
)

// Platform is a machine's kernel and processor, or those that an image was saved on.
type Platform struct {
	// Build stands for the kernel's exact build and all the flags that it lists for the processor.
	// Releases before format level 7 know nothing else. Zero is not known.
	Build  uint64
	Traits Traits
}

// Traits are what a running program has come to rely on. They are stored and gossiped, so fields keep their keys for ever.
// The zero value is not known.
type Traits struct {
	// Series is the kernel's major and minor version, by which programs have found their system calls.
	Series Series `cbor:"1,keyasint"`
	// VDSO stands for the code that the kernel maps into each process. Programs keep its functions' addresses, so another takes a bridge.
	VDSO uint64 `cbor:"2,keyasint"`
	// StateBytes is the size of the XSAVE area. The dynamic loader has sized its buffers by it.
	StateBytes uint32 `cbor:"3,keyasint"`
	// StateLayout stands for the processor's vendor, XCR0, the place of each part of that area, and the size of a signal's frame.
	StateLayout uint64 `cbor:"4,keyasint"`
	// Features are those by which libraries have chosen their routines, in the order of featureWords.
	Features [len(featureWords)]uint32 `cbor:"5,keyasint"`
}

// Series is a kernel's major version times 1000, plus its minor one.
type Series uint32

func (s Series) String() string { return fmt.Sprintf("%d.%d", s/1000, s%1000) }

// Upgraded is the Build of an image that the earliest readers would restore wrongly. They take it for another platform, and leave it alone.
func Upgraded(build uint64) uint64 { return build + 1 }

var errOtherBuild = errors.New("it was saved on another kernel build or processor, and an earlier release has not recorded how they differ")

// CanRun reports whether Check finds nothing.
func (p Platform) CanRun(saved Platform) bool { return p.Check(saved) == nil }

// Check says why an image from saved cannot run on p. A doubt is a no: a boot is slow, but a wrong wake corrupts memory.
func (p Platform) Check(saved Platform) error {
	now, then := p.Traits, saved.Traits
	switch {
	case now == Traits{} || then == Traits{}:
		if saved.Build != p.Build {
			return errOtherBuild
		}
		return nil
	case then.StateBytes != now.StateBytes: // a larger one overflows those buffers, without a sign
		return fmt.Errorf("it was saved on a CPU whose XSAVE area has %d bytes, and this one's has %d", then.StateBytes, now.StateBytes)
	case then.StateLayout != now.StateLayout:
		return errors.New("it was saved on a CPU of another vendor, or with another layout of its XSAVE area or signal frames")
	case then.Series > now.Series:
		return fmt.Errorf("it was saved on kernel %v, and this is %v", then.Series, now.Series)
	}
	for i, word := range featureWords {
		if lacking := then.Features[i] &^ now.Features[i]; lacking != 0 {
			return fmt.Errorf("it was saved on a CPU with features that this one lacks: bits %#x of %s", lacking, word.name)
		}
	}
	return nil
}
