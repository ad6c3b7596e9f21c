package capture

import (
	"fmt"
	"sync"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/stub"
)

// Kernels and runtimes put nothing in this range by themselves, so the engine
// keeps its code and tables there. They are never part of an image.
const (
	engineStart = 0x4d00_0000_0000
	engineEnd   = engineStart + 1<<40
	pageBytes   = 4096
)

// backing says what an area maps.
type backing uint8

const (
	emptyMemory  backing = iota // anonymous, with no page in the image
	storedMemory                // anonymous, served by the pager
	sharedMemory                // the pager's shared object number Source
	namedFile                   // tree.Files[Source]
	unnamedFile                 // fdstate's object number Source
	sysvSegment                 // the segment with id Source
	backingCount
)

// traits are an area's flags, beyond its protection.
type traits uint16

const (
	isShared traits = 1 << iota
	growsDown
	noReserve
	droppable
	locked
	sealed
	dontFork
	wipeOnFork
	dontDump
	hugePages
	noHugePages
	mergeable
	readRandomly
	readInOrder
)

var (
	mapFlags = []struct {
		trait traits
		flag  int
	}{{growsDown, unix.MAP_GROWSDOWN}, {noReserve, unix.MAP_NORESERVE}}

	advices = []struct {
		trait  traits
		advice int
	}{
		{dontFork, unix.MADV_DONTFORK}, {wipeOnFork, unix.MADV_WIPEONFORK}, {dontDump, unix.MADV_DONTDUMP},
		{hugePages, unix.MADV_HUGEPAGE}, {noHugePages, unix.MADV_NOHUGEPAGE}, {mergeable, unix.MADV_MERGEABLE},
		{readRandomly, unix.MADV_RANDOM}, {readInOrder, unix.MADV_SEQUENTIAL},
	}
)

// area is one mapping of an address space.
type area struct {
	Start, End, Offset uint64
	Source             uint32
	Traits             traits
	Backing            backing
	Protection         uint8 // PROT_ bits, and the protection key in the high four
}

const (
	areaBytes      = 32
	protectionMask = 0x0f
	keyShift       = 4
)

func (a area) size() uint64 { return a.End - a.Start }

func (a area) isServed() bool { return a.Backing == storedMemory || a.Backing == sharedMemory }

// pieceBytes returns how much of the area to map at a time. The kernel joins neighbours, but refuses
// to commit more than the machine's memory in one call, or to fork a mapping of that size.
func (a area) pieceBytes() uint64 {
	if a.Traits&(isShared|noReserve) != 0 || a.protection()&unix.PROT_WRITE == 0 {
		return a.size()
	}
	return min(a.size(), committedAtOnce())
}

var committedAtOnce = sync.OnceValue(func() uint64 {
	var machine unix.Sysinfo_t
	_ = unix.Sysinfo(&machine) // it fails only for a bad address
	return machine.Totalram / 2 &^ (pageBytes - 1)
})

func (a area) isAnonymous() bool { return a.Backing == emptyMemory || a.Backing == storedMemory }

// onSameSide reports whether the engine's range is not between two areas.
func onSameSide(a, b area) bool { return (a.Start < engineStart) == (b.Start < engineStart) }

func (a area) protection() int { return int(a.Protection & protectionMask) }

func (a area) mapFlags() int {
	flags := unix.MAP_PRIVATE
	if a.Traits&isShared != 0 {
		flags = unix.MAP_SHARED
	} else if a.Traits&droppable != 0 {
		flags = unix.MAP_DROPPABLE
	}
	if a.isAnonymous() {
		flags |= unix.MAP_ANONYMOUS
	}
	for _, f := range mapFlags {
		if a.Traits&f.trait != 0 {
			flags |= f.flag
		}
	}
	return flags | unix.MAP_FIXED
}

// areas are in address order. A heap can have tens of thousands, so they are
// stored as fixed records, which decode many times faster than CBOR structures.
type areas []area

// pick returns the areas that other has exactly alike, or those that it has not.
func (list areas) pick(other areas, alike bool) areas {
	picked := make(areas, 0, len(list))
	for _, a := range list {
		for len(other) > 0 && other[0].Start < a.Start {
			other = other[1:]
		}
		if alike == (len(other) > 0 && other[0] == a) {
			picked = append(picked, a)
		}
	}
	return picked
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (list areas) MarshalBinary() ([]byte, error) {
	b := make([]byte, 0, len(list)*areaBytes)
	for _, a := range list {
		b = le.AppendUint64(le.AppendUint64(le.AppendUint64(b, a.Start), a.End), a.Offset)
		b = append(le.AppendUint16(le.AppendUint32(b, a.Source), uint16(a.Traits)), byte(a.Backing), a.Protection)
	}
	return b, nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (list *areas) UnmarshalBinary(b []byte) error {
	if len(b)%areaBytes != 0 {
		return fmt.Errorf("area list of %d bytes", len(b))
	}
	*list = make(areas, 0, len(b)/areaBytes)
	for ; len(b) > 0; b = b[areaBytes:] {
		*list = append(*list, area{
			Start: le.Uint64(b), End: le.Uint64(b[8:]), Offset: le.Uint64(b[16:]), Source: le.Uint32(b[24:]),
			Traits: traits(le.Uint16(b[28:])), Backing: backing(b[30]), Protection: b[31],
		})
	}
	return nil
}

// validate makes sure above all that no area can replace the engine's code,
// which runs with capabilities.
func (list areas) validate(files int) error {
	var end uint64
	for _, a := range list {
		if a.Start < end || !isTenantRange(a.Start, a.End) || a.Backing >= backingCount ||
			a.Backing == namedFile && int(a.Source) >= files {
			return fmt.Errorf("bad area %#x-%#x", a.Start, a.End)
		}
		end = a.End
	}
	return nil
}

func isTenantRange(start, end uint64) bool {
	return start < end && end <= stub.UserEnd && (end <= engineStart || start >= engineEnd)
}
