package capture

import (
	"golang.org/x/sys/unix"

	"tidewell/internal/pager"
	"tidewell/internal/stub"
)

const (
	uffdVersion    = 0xaa
	uffdioAPI      = 0xc018aa3f
	uffdioRegister = 0xc020aa00
	lockOnFault    = 1 // MLOCK_ONFAULT
	noFile         = -1
)

// addMemory lays out a process's address space and hands it to the pager.
//
// madvise and UFFDIO_REGISTER skip holes. So the stored areas are mapped while
// there is nothing else, and a call or two covers thousands of them.
func (b *program) addMemory(p *process) {
	b.addProtectionKeys(p.ProtectionKeys)
	var stored areas
	counts := map[traits]int{}
	var common traits
	for _, a := range p.Areas {
		if a.Backing == storedMemory {
			stored = append(stored, a)
			advice := a.Traits & adviceTraits
			if counts[advice]++; counts[advice] > counts[common] {
				common = advice
			}
		}
	}
	b.mapAnonymous(stored, func(a area) bool { return a.Traits&adviceTraits == common })
	for _, span := range spans(stored) {
		b.advise(area{Start: span.Start, End: span.End, Traits: common})
	}
	for _, a := range stored {
		if a.Traits&adviceTraits != common {
			b.mapArea(a)
		}
	}

	b.move(b.Call(unix.SYS_USERFAULTFD, unix.O_NONBLOCK|unix.O_CLOEXEC).Note("make a userfaultfd"), b.uffdFD)
	b.Call(unix.SYS_IOCTL, b.uffdFD, uffdioAPI, b.Words(uffdVersion, pager.Features, 0)).Note("enable userfaultfd features")
	for _, span := range spans(stored) {
		b.register(span, pager.RegisterMode)
	}
	for _, a := range p.Areas {
		if a.Backing == sharedMemory {
			b.mapArea(a)
			b.register(stub.Area{Start: a.Start, End: a.End}, pager.SharedRegisterMode)
		}
	}
	sendReport(&b.Table, b.reportFD, b.spaces[p.PID], b.uffdFD)

	for _, a := range p.Areas {
		if a.Backing != storedMemory && a.Backing != sharedMemory {
			b.mapArea(a)
		}
	}
	for _, part := range b.vdso {
		size, to := part.End-part.Start, p.VDSOStart+part.Start-stub.VDSOStart
		b.Call(unix.SYS_MREMAP, part.Start, size, size, unix.MREMAP_MAYMOVE|unix.MREMAP_FIXED, to, pager.Untrapped).Note("move the vdso")
	}
	for _, a := range p.Areas {
		b.protect(a, p.ProtectionKeys)
	}

	const mapBytes = 104 // struct prctl_mm_map
	var layout []any
	for _, address := range p.Landmarks {
		layout = append(layout, address)
	}
	layout = append(layout, p.Auxv, len(p.Auxv)|(b.filesFD+p.Executable)<<32)
	b.Call(unix.SYS_PRCTL, unix.PR_SET_MM, unix.PR_SET_MM_MAP, b.Words(layout...), mapBytes).Note("set the program and its landmarks")
	b.Call(unix.SYS_CLOSE_RANGE, b.uffdFD, -1)
}

// spans returns the ranges that hold the areas: one on each side of the engine's own.
func spans(list areas) (ranges []stub.Area) {
	for _, a := range list {
		if last := len(ranges) - 1; last >= 0 && (ranges[last].Start < engineStart) == (a.Start < engineStart) {
			ranges[last].End = a.End
		} else {
			ranges = append(ranges, stub.Area{Start: a.Start, End: a.End})
		}
	}
	return ranges
}

// mapAnonymous maps the chosen areas, with one step for each combination of flags.
func (b *program) mapAnonymous(list areas, chosen func(area) bool) {
	var kinds [][2]int
	ranges := map[[2]int][][2]uint64{}
	for _, a := range list {
		if chosen(a) {
			kind := [2]int{a.protection(), a.mapFlags()}
			if ranges[kind] == nil {
				kinds = append(kinds, kind)
			}
			ranges[kind] = append(ranges[kind], [2]uint64{a.Start, a.size()})
		}
	}
	for _, kind := range kinds {
		b.MapAll(ranges[kind], kind[0], kind[1]).Note("map memory")
	}
}

func (b *program) mapArea(a area) {
	fd := noFile
	switch a.Backing {
	case sharedMemory:
		fd = b.sharedFD + int(a.Source)
	case namedFile:
		fd = b.filesFD + int(a.Source)
	case unnamedFile:
		fd = b.descriptors.ObjectFD(int(a.Source))
	case sysvSegment:
		b.attachSegment(a)
		return
	}
	b.Call(unix.SYS_MMAP, a.Start, a.size(), a.protection(), a.mapFlags(), fd, a.Offset)
	b.advise(a)
}

// attachSegment restores part of a System V attachment. The first part attaches all of it.
func (b *program) attachSegment(a area) {
	if a.Offset == 0 {
		b.Call(unix.SYS_SHMAT, a.Source, a.Start, 0).Note("attach a System V segment")
	}
	b.Call(unix.SYS_MPROTECT, a.Start, a.size(), a.protection())
	b.advise(a)
}

func (b *program) advise(a area) {
	for _, entry := range advices {
		if a.Traits&entry.trait != 0 {
			b.Call(unix.SYS_MADVISE, a.Start, a.size(), entry.advice, 0, 0, pager.Untrapped).Allow(unix.ENOMEM) // holes
		}
	}
}

func (b *program) register(span stub.Area, mode int) {
	b.Call(unix.SYS_IOCTL, b.uffdFD, uffdioRegister, b.Words(span.Start, span.End-span.Start, mode, 0)).Note("register memory with the pager")
}

// addProtectionKeys allocates the keys in the mask. The kernel hands out the lowest free one.
func (b *program) addProtectionKeys(keys uint16) {
	for key := 1; keys>>key != 0; key++ {
		b.Call(unix.SYS_PKEY_ALLOC).Expect(key).Note("allocate a protection key")
	}
	for key := 1; keys>>key != 0; key++ {
		if keys>>key&1 == 0 {
			b.Call(unix.SYS_PKEY_FREE, key)
		}
	}
}

// protect applies what forbids or hinders further changes to an area.
func (b *program) protect(a area, keys uint16) {
	if key := int(a.Protection >> keyShift); keys>>key&1 != 0 {
		b.Call(unix.SYS_PKEY_MPROTECT, a.Start, a.size(), a.protection(), key)
	}
	if a.Traits&locked != 0 {
		b.Call(unix.SYS_MLOCK2, a.Start, a.size(), lockOnFault).Note("lock memory")
	}
	if a.Traits&sealed != 0 {
		b.Call(unix.SYS_MSEAL, a.Start, a.size(), 0).Note("seal memory")
	}
}
