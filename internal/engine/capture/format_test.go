package capture

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/engine/fdstate"
	"tidewell/internal/engine/image"
	"tidewell/internal/engine/kept"
	"tidewell/internal/engine/pager"
	"tidewell/internal/engine/platform"
	"tidewell/internal/engine/stub"
)

func sampleTree(t testing.TB) *tree {
	here, err := platform.ThisMachine()
	require.NoError(t, err)
	th := &thread{TID: 2, Name: "\xff", XState: make([]byte, xsaveMinBytes), Pending: [][]byte{bytes.Repeat([]byte{10}, siginfoBytes)}}
	return &tree{
		Machine: machine{Kernel: here.Kernel, CPUFeatures: here.Flags}, MainPID: 2, Files: []mappedFile{{Path: "/bin/sh", Digest: kept.Digest{7}}}, Descriptors: &fdstate.State{},
		Processes: []*process{
			{
				PID: 2, Parent: initPID, Group: 2, Session: 2, VDSOStart: 0x600000, Threads: []*thread{th}, Timers: []posixTimer{{ID: 3}},
				Areas: areas{{Start: 0x400000, End: 0x401000, Backing: namedFile}, {Start: 0x500000, End: 0x501000, Backing: storedMemory, Traits: dontFork}},
			},
			{PID: 5, Parent: 2, Group: 4, Session: 2, Zombie: true, Areas: areas{}},
		},
	}
}

func TestMetadataRoundTrips(t *testing.T) {
	encoded, err := sampleTree(t).encode()
	require.NoError(t, err)
	decoded, err := decodeTree(encoded)
	require.NoError(t, err)
	require.Equal(t, sampleTree(t), decoded)

	encoded[0] = formatVersion + 1
	_, err = decodeTree(encoded)
	require.ErrorIs(t, err, image.ErrUnusable)
	require.ErrorContains(t, err, "version")
}

func TestMetadataOfVersion1IsRead(t *testing.T) {
	stored, err := os.ReadFile("testdata/metadata-v1")
	require.NoError(t, err)
	decoded, err := decodeTree(stored)
	require.NoError(t, err)
	want := sampleTree(t)
	want.Machine, want.Files[0].Digest, want.Descriptors = machine{Kernel: "any"}, kept.Digest{}, decoded.Descriptors
	require.Equal(t, want, decoded)
}

func TestMetadataCannotMapOverTheEngine(t *testing.T) {
	for name, change := range map[string]func(*process){
		"area": func(p *process) { p.Areas[1].End = engineStart + pageBytes },
		"vdso": func(p *process) { p.VDSOStart = engineStart + 1<<35 },
	} {
		saved := sampleTree(t)
		change(saved.Processes[0])
		require.Error(t, saved.validate(), name)
	}
}

func TestAnImageIsJudgedByTheMachineThatItRecords(t *testing.T) {
	check := func(change func(*platform.Machine)) error {
		m, err := platform.ThisMachine()
		require.NoError(t, err)
		change(&m)
		saved := sampleTree(t)
		require.NoError(t, saved.setMachine(m))
		encoded, err := saved.encode()
		require.NoError(t, err)
		require.EqualValues(t, 2, encoded[0], "the version that every release reads")
		saved, err = decodeTree(encoded)
		require.NoError(t, err)
		_, err = saved.fitToMachine()
		return err
	}
	require.NoError(t, check(func(m *platform.Machine) { m.Kernel, m.Flags = m.Kernel+" patched", m.Flags+" md_clear2" }))
	for want, change := range map[string]func(*platform.Machine){
		"kernel 99.1":    func(m *platform.Machine) { m.Traits.Series = 99001 },
		"this one lacks": func(m *platform.Machine) { m.Traits.Features[0] = ^uint32(0) },
		"XSAVE":          func(m *platform.Machine) { m.Traits.StateBytes -= 64 },
	} {
		require.ErrorIs(t, check(change), image.ErrUnusable)
		require.ErrorContains(t, check(change), want)
	}
}

func TestAnImageOfAnEarlierReleaseNeedsItsOwnBuild(t *testing.T) {
	check := func(kernel, flags string) error {
		saved := sampleTree(t)
		saved.Machine.Kernel += kernel
		saved.Machine.CPUFeatures += flags
		_, err := saved.fitToMachine()
		return err
	}
	require.NoError(t, check("", ""))
	require.ErrorIs(t, check(" patched", ""), image.ErrUnusable)
	require.ErrorIs(t, check("", " avx99"), image.ErrUnusable)
}

type noDescriptors struct{}

func (noDescriptors) External() []int            { return nil }
func (noDescriptors) ExternalFD(int) int         { return 0 }
func (noDescriptors) Limit() int                 { return inheritedFDs }
func (noDescriptors) LockerFD(string, bool) int  { return 0 }
func (noDescriptors) ObjectFD(int) int           { return 0 }
func (noDescriptors) Shared() []fdstate.Call     { return nil }
func (noDescriptors) Process(int) []fdstate.Call { return nil }
func (noDescriptors) Finish() []fdstate.Call     { return nil }

// Whatever decodes must also plan into a table.
func FuzzMetadata(f *testing.F) {
	sample := sampleTree(f)
	sample.Machine = machine{} // long, and of no interest here
	seed, err := sample.encode()
	require.NoError(f, err)
	f.Add(seed)
	version1, err := os.ReadFile("testdata/metadata-v1")
	require.NoError(f, err)
	f.Add(version1)
	f.Fuzz(func(t *testing.T, metadata []byte) {
		saved, err := decodeTree(metadata)
		if err != nil {
			require.ErrorIs(t, err, image.ErrUnusable)
			return
		}
		if family, err := planFamily(saved); err == nil {
			b := newProgram(programInput{
				tree: saved, family: family, absence: newAbsence(saved, false, ""),
				descriptors: noDescriptors{}, watches: make([]pager.Watch, len(saved.Processes)),
			})
			require.NoError(t, b.Place(make([]byte, b.Size()), engineStart, stub.Key(0)))
		}
	})
}
