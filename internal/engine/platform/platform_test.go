package platform

import (
	"bytes"
	"debug/elf"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/cpu"
)

func TestWhichImagesRun(t *testing.T) {
	saved := Platform{Build: 10, Traits: Traits{Series: 6012, VDSO: 1, StateBytes: 832, StateLayout: 2}}
	saved.Traits.Features[2] = 0b0110
	for name, tc := range map[string]struct {
		change func(*Traits)
		why    string
	}{
		"another build":     {func(*Traits) {}, ""},
		"more features":     {func(t *Traits) { t.Features[2] = 0b1110 }, ""},
		"other features":    {func(t *Traits) { t.Features[2] = 0b1100 }, "bits 0x2 of CPUID.7:EBX"},
		"a larger area":     {func(t *Traits) { t.Features[2], t.StateBytes = 0b1110, 1088 }, "has 832 bytes, and this one's has 1088"},
		"a smaller area":    {func(t *Traits) { t.StateBytes = 576 }, "XSAVE"},
		"another layout":    {func(t *Traits) { t.StateLayout++ }, "layout"},
		"an earlier series": {func(t *Traits) { t.Series = 6009 }, "kernel 6.12, and this is 6.9"},
		"a later series":    {func(t *Traits) { t.Series = 7003 }, ""},
		"another vDSO":      {func(t *Traits) { t.VDSO++ }, ""},
	} {
		here := Platform{Build: 20, Traits: saved.Traits}
		if tc.change(&here.Traits); tc.why == "" {
			require.NoError(t, here.Check(saved), name)
		} else {
			require.ErrorContains(t, here.Check(saved), tc.why, name)
		}
	}
}

func TestBesideAnEarlierReleaseOnlyTheBuildCounts(t *testing.T) {
	current := Here()
	earlier, other := Platform{Build: current.Build}, Platform{Build: current.Build + 7}
	require.True(t, current.CanRun(earlier))
	require.True(t, earlier.CanRun(current))
	require.False(t, current.CanRun(other))
	require.False(t, other.CanRun(current))
}

func TestThisMachineIsDescribed(t *testing.T) {
	m, err := ThisMachine()
	require.NoError(t, err)
	require.Contains(t, m.Kernel, m.Traits.Series.String()+".")
	require.GreaterOrEqual(t, m.Traits.StateBytes, uint32(576))
	require.Equal(t, cpu.X86.HasSSE42, m.Traits.Features[0]&bits(20) != 0)
	require.Equal(t, cpu.X86.HasBMI2, m.Traits.Features[2]&bits(8) != 0)
	require.Zero(t, m.Traits.Features[0]&bits(31), "whether there is a hypervisor")

	file, err := elf.NewFile(bytes.NewReader(m.VDSO.Code))
	require.NoError(t, err)
	notes, err := file.Section(".note").Data()
	require.NoError(t, err)
	require.Equal(t, make([]byte, len(notes)), notes, "they name the build")
}
