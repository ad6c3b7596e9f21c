// Package pinned makes a Redis module that refuses changes to some settings. Redis's ACLs can
// only refuse CONFIG SET as a whole. See journal/design/pinned-settings.md.
//
// The module is a shared library of two pages: a writable one that holds library, and then the code.
package pinned

import (
	"debug/elf"
	"encoding/binary"
	"strings"
)

// Setting is one that CONFIG SET may give no other value.
type Setting struct{ Name, Value string }

// Places in the file, which are also the addresses from where it is loaded.
const (
	pageBytes = 4096
	onLoadAt  = pageBytes
	filterAt  = onLoadAt + pageBytes/2
)

// text ends at its first zero.
type text [48]byte

func textOf(s string) (t text) {
	copy(t[:len(t)-1], s)
	return t
}

// function is one of Redis's module API. onLoad fills in its address.
type function struct {
	Address uint64
	Name    text
}

// pin has Redis see Refusal in place of Name. It knows no such setting, and quotes it in its error.
type pin struct {
	Name, Value  text
	Refusal      [128]byte
	RefusalBytes uint64
}

// library is the module's first page. The assembly uses its offsets, so it must have no padding.
type library struct {
	Linkage    linkage
	Strcasecmp uint64 // filled in by the dynamic linker

	SetModuleAttribs, RegisterFilter, ArgsCount, ArgGet, ArgReplace, StringPtrLen, CreateString function

	Name, Config, Set text
	Pins              [12]pin // the last stays empty
}

// Module returns the library's file. why follows a setting's name in the error that a client gets.
func Module(settings []Setting, why string) []byte {
	api := func(name string) function { return function{Name: textOf("RedisModule_" + name)} }
	lib := library{
		Linkage:          newLinkage(),
		SetModuleAttribs: api("SetModuleAttribs"), RegisterFilter: api("RegisterCommandFilter"),
		ArgsCount: api("CommandFilterArgsCount"), ArgGet: api("CommandFilterArgGet"), ArgReplace: api("CommandFilterArgReplace"),
		StringPtrLen: api("StringPtrLen"), CreateString: api("CreateString"),
		Name: textOf("tidewell"), Config: textOf("config"), Set: textOf("set"),
	}
	pins := lib.Pins[:len(lib.Pins)-1]
	for i, s := range settings {
		pins[i] = pin{Name: textOf(s.Name), Value: textOf(s.Value)}
		pins[i].RefusalBytes = uint64(copy(pins[i].Refusal[:], s.Name+why))
	}
	file := make([]byte, 2*pageBytes)
	_, _ = binary.Encode(file[:pageBytes], binary.LittleEndian, lib) // its size is fixed, and fits
	copy(file[onLoadAt:], codeAt(onLoadAddress()))
	copy(file[filterAt:], codeAt(filterAddress()))
	return file
}

// linkage is the least that dlopen needs to export one function and import another.
type linkage struct {
	Header   elf.Header64
	Segments [4]elf.Prog64
	Dynamic  [9]elf.Dyn64
	Symbols  [3]elf.Sym64
	Import   elf.Rela64
	Hash     [6]uint32
	Names    text
}

func sizeOf(v any) uint64 { return uint64(binary.Size(v)) }

func newLinkage() (l linkage) {
	const names, exported, imported = "\x00RedisModule_OnLoad\x00strcasecmp", 1, 2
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
		segment(elf.PT_LOAD, elf.PF_X, onLoadAt, pageBytes),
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
	l.Symbols[exported] = elf.Sym64{Name: 1, Info: global, Shndx: 1, Value: onLoadAt}
	l.Symbols[imported] = elf.Sym64{Name: uint32(strings.Index(names, "strcasecmp")), Info: global}
	l.Import = elf.Rela64{Off: sizeOf(l), Info: elf.R_INFO(imported, uint32(elf.R_X86_64_GLOB_DAT))} // to library.Strcasecmp
	l.Hash = [...]uint32{1, uint32(len(l.Symbols)), exported, 0, 0, 0}                               // one bucket
	l.Names = textOf(names)
	return l
}
