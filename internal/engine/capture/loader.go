package capture

import (
	"cmp"
	"debug/elf"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/fdstate"
	"tidewell/internal/engine/proc"
)

// The loaders of glibc and musl know a library by its device and inode numbers. After a move the library has others, and
// any file may have the old ones, so dlopen would load it twice or take that file for it. A wake therefore renews the loader's notes.

const (
	auxvHeaders, auxvHeaderCount = 3, 5
	// A loader's record of a library begins as struct link_map does, and has the numbers within recordBytes.
	recordNextAt, recordBytes = 24, 1152
	// These bound the walk through memory that a program may have spoilt.
	maxHeaders, maxDynamicTags, maxLibraries = 64, 512, 8192
)

// firstLibrary returns the head of the list that a loader keeps for debuggers, or 0.
func (p *liveProcess) firstLibrary() (record uint64) {
	read := func(address uint64, into []byte) bool {
		return copyMemory(unix.ProcessVMReadv, p.pid, address, into) == nil
	}
	auxv := map[uint64]uint64{}
	for entry := range slices.Chunk(p.saved.Auxv, 16) {
		auxv[le.Uint64(entry)] = le.Uint64(entry[8:])
	}
	var header elf.Prog64
	linkedAt := map[elf.ProgType]uint64{}
	for i := range min(auxv[auxvHeaderCount], maxHeaders) {
		if into := bytesOf(&header); read(auxv[auxvHeaders]+i*uint64(len(into)), into) {
			linkedAt[elf.ProgType(header.Type)] = header.Vaddr
		}
	}
	var tag elf.Dyn64
	tagsAt := auxv[auxvHeaders] - linkedAt[elf.PT_PHDR] + linkedAt[elf.PT_DYNAMIC]
	for i := uint64(0); linkedAt[elf.PT_DYNAMIC] != 0 && i < maxDynamicTags && read(tagsAt+16*i, bytesOf(&tag)) && tag.Tag != 0; i++ {
		if elf.DynTag(tag.Tag) == elf.DT_DEBUG && read(tag.Val+8, bytesOf(&record)) {
			return record
		}
	}
	return 0
}

// numbersIn returns a function that gives those of the file whose code the process maps, which must not be on a volume. They are zero if it is gone.
func numbersIn(pid int) func(fdstate.Library) [2]uint64 {
	misnamed := sync.OnceValue(func() map[uint64][2]uint64 {
		byStart, sight := map[uint64][2]uint64{}, proc.SightOf(pid)
		text, _ := proc.Read(pid, "maps")
		for line := range strings.SplitSeq(text, "\n") {
			if m, err := parseMapping(line, sight); err == nil && m.wasMisnamed {
				byStart[m.Start] = [2]uint64{m.device, m.inode}
			}
		}
		return byStart
	})
	return func(l fdstate.Library) [2]uint64 {
		var st unix.Stat_t
		if unix.Stat(proc.MappedFile(pid, l.CodeStart, l.CodeEnd), &st) == nil && proc.MayBeMisnamed(st.Dev) {
			return cmp.Or(misnamed()[l.CodeStart], [2]uint64{st.Dev, st.Ino})
		}
		return [2]uint64{st.Dev, st.Ino}
	}
}

// findLibraries returns the code that a process maps outside volumes. NoteAt is 0 for what no loader knows by its numbers.
func (p *liveProcess) findLibraries(volumes map[uint64]bool, earlier []fdstate.Library) (libraries []fdstate.Library) {
	byNumbers, numbersNow := map[[2]uint64]int{}, numbersIn(p.pid)
	for i := range p.mappings {
		if m := &p.mappings[i]; m.inode != 0 && !volumes[m.device] && m.protection()&unix.PROT_EXEC != 0 && isTenantRange(m.Start, m.End) {
			l := fdstate.Library{CodeStart: m.Start, CodeEnd: m.End}
			if l.Numbers = numbersNow(l); l.Numbers != [2]uint64{} {
				byNumbers[l.Numbers], libraries = len(libraries), append(libraries, l)
			}
		}
	}
	if slices.EqualFunc(libraries, earlier, func(a, b fdstate.Library) bool { b.NoteAt = 0; return a == b }) {
		return earlier // which spares bringing the records' pages in
	}
	record := make([]byte, recordBytes)
	for at, left := p.firstLibrary(), maxLibraries; at != 0 && left > 0; at, left = le.Uint64(record[recordNextAt:]), left-1 {
		clear(record)
		_ = copyMemory(unix.ProcessVMReadv, p.pid, at, record) // a record may be shorter, and end its mapping
		for offset := uint64(0); offset+16 <= recordBytes; offset += 8 {
			if i, found := byNumbers[[2]uint64{le.Uint64(record[offset:]), le.Uint64(record[offset+8:])}]; found {
				libraries[i].NoteAt = at + offset
				break
			}
		}
	}
	return libraries
}

// findLibraries returns them by pid. It may bring pages in.
func (s *saver) findLibraries(earlier *tree) map[int][]fdstate.Library {
	var known map[int][]fdstate.Library
	if earlier.Descriptors != nil {
		known = earlier.Descriptors.Libraries
	}
	found, volumes := map[int][]fdstate.Library{}, proc.FUSEDevices(s.mounts)
	for _, p := range s.live {
		found[p.innerID] = p.findLibraries(volumes, known[p.innerID])
	}
	return found
}

// renumbering has the new numbers of a tree's libraries, by the old.
type renumbering map[[2]uint64][2]uint64

// renew corrects the notes of a process that has yet to run.
func (r renumbering) renew(pid int, libraries []fdstate.Library) {
	numbersNow := numbersIn(pid)
	for _, l := range libraries {
		if l.NoteAt == 0 {
			continue
		} else if r[l.Numbers] == [2]uint64{} {
			r[l.Numbers] = numbersNow(l)
		}
		var noted [2]uint64
		if now := r[l.Numbers]; now != l.Numbers && copyMemory(unix.ProcessVMReadv, pid, l.NoteAt, bytesOf(&noted)) == nil && noted == l.Numbers {
			_ = copyMemory(unix.ProcessVMWritev, pid, l.NoteAt, bytesOf(&now)) // it fails only if the process has died
		}
	}
}
