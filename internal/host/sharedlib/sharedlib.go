// Package sharedlib makes a shared library of two pages: a writable one with data, and then two functions from Go's assembler.
package sharedlib

import (
	"debug/elf"
	"encoding/binary"
	"strings"
)

const pageBytes = 4096

// The functions' places in the file, which are also their addresses from where it is loaded.
const (
	FirstAt  = pageBytes
	SecondAt = FirstAt + pageBytes/2
)

// File returns the library. data is a struct of fixed size that begins with a Linkage and fits a page.
func File(data any, first, second *byte) []byte {
	file := make([]byte, 2*pageBytes)
	if _, err := binary.Encode(file[:pageBytes], binary.LittleEndian, data); err != nil {
		panic(err)
	}
	copy(file[FirstAt:], codeAt(first))
	copy(file[SecondAt:], codeAt(second))
	return file
}

// Linkage is the least that dlopen needs to export one function and import strcasecmp, whose address goes in the word after it.
type Linkage struct {
	Header   elf.Header64
	Segments [4]elf.Prog64
	Dynamic  [9]elf.Dyn64
	Symbols  [3]elf.Sym64
	Import   elf.Rela64
	Hash     [6]uint32
	Names    [48]byte
}

func sizeOf(v any) uint64 { return uint64(binary.Size(v)) }

// NewLinkage exports the first function by that name.
func NewLinkage(name string) (l Linkage) {
	const exported, imported = 1, 2
	names := "\x00" + name + "\x00strcasecmp"
	dynamicAt := sizeOf(l.Header) + sizeOf(l.Segments)
	symbolsAt := dynamicAt + sizeOf(l.Dynamic)
	importAt := symbolsAt + sizeOf(l.Symbols)
	hashAt := importAt + sizeOf(l.Import)
	namesAt := hashAt + sizeOf(l.Hash)

	l.Header = elf.Header64{
		Ident: [16]byte{0x7f, 'E', 'L', 'F', byte(elf.ELFCLASS64), byte(elf.ELFDATA2LSB), byte(elf.EV_CURRENT)},
		Type:  uint16(elf.ET_DYN), Machine: uint16(elf.EM_X86_64), Version: uint32(elf.EV_CURRENT), Ehsize: uint16(sizeOf(l.Header)),
		Phoff: sizeOf(l.Header), Phentsize: uint16(sizeOf(elf.Prog64{})), Phnum: uint16(len(l.Segments)),
	}
	segment := func(kind elf.ProgType, flags elf.ProgFlag, at, bytes uint64) elf.Prog64 {
		return elf.Prog64{Type: uint32(kind), Flags: uint32(elf.PF_R | flags), Off: at, Vaddr: at, Filesz: bytes, Memsz: bytes, Align: pageBytes}
	}
	l.Segments = [...]elf.Prog64{
		segment(elf.PT_LOAD, elf.PF_W, 0, pageBytes),
		segment(elf.PT_LOAD, elf.PF_X, FirstAt, pageBytes),
		segment(elf.PT_DYNAMIC, elf.PF_W, dynamicAt, sizeOf(l.Dynamic)),
		segment(elf.PT_GNU_STACK, elf.PF_W, 0, 0), // or the stack would become executable
	}
	entry := func(tag elf.DynTag, value uint64) elf.Dyn64 { return elf.Dyn64{Tag: int64(tag), Val: value} }
	l.Dynamic = [...]elf.Dyn64{
		entry(elf.DT_SYMTAB, symbolsAt), entry(elf.DT_SYMENT, elf.Sym64Size), entry(elf.DT_HASH, hashAt),
		entry(elf.DT_STRTAB, namesAt), entry(elf.DT_STRSZ, sizeOf(l.Names)),
		entry(elf.DT_RELA, importAt), entry(elf.DT_RELASZ, sizeOf(l.Import)), entry(elf.DT_RELAENT, sizeOf(l.Import)), //nolint:misspell // ELF's name
		entry(elf.DT_NULL, 0),
	}
	global := elf.ST_INFO(elf.STB_GLOBAL, elf.STT_FUNC)
	l.Symbols[exported] = elf.Sym64{Name: 1, Info: global, Shndx: 1, Value: FirstAt}
	l.Symbols[imported] = elf.Sym64{Name: uint32(strings.Index(names, "strcasecmp")), Info: global}
	l.Import = elf.Rela64{Off: sizeOf(l), Info: elf.R_INFO(imported, uint32(elf.R_X86_64_GLOB_DAT))}
	l.Hash = [...]uint32{1, uint32(len(l.Symbols)), exported, 0, 0, 0} // one bucket
	copy(l.Names[:], names)
	return l
}
