// Package pinned makes a Redis module that refuses changes to some settings. Redis's ACLs can
// only refuse CONFIG SET as a whole. See journal/design/pinned-settings.md.
package pinned

import "tidewell/internal/host/sharedlib"

// Setting is one that CONFIG SET may give no other value.
type Setting struct{ Name, Value string }

//nolint:unused // the assembly uses them
const onLoadAt, filterAt = sharedlib.FirstAt, sharedlib.SecondAt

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
	Linkage    sharedlib.Linkage
	Strcasecmp uint64 // filled in by the dynamic linker

	SetModuleAttribs, RegisterFilter, ArgsCount, ArgGet, ArgReplace, StringPtrLen, CreateString function

	Name, Config, Set text
	Pins              [12]pin // the last stays empty
}

// Module returns the library's file. why follows a setting's name in the error that a client gets.
func Module(settings []Setting, why string) []byte {
	api := func(name string) function { return function{Name: textOf("RedisModule_" + name)} }
	lib := library{
		Linkage:          sharedlib.NewLinkage("RedisModule_OnLoad"),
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
	return sharedlib.File(lib, onLoadAddress(), filterAddress())
}
