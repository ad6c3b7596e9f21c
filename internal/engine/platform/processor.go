package platform

import (
	"fmt"

	"github.com/zeebo/xxh3"
)

func cpuid(leaf, subleaf uint32) (eax, ebx, ecx, edx uint32)
func xcr0() (low, high uint32)

const (
	eax = iota
	ebx
	ecx
	edx

	stateLeaf    = 0xd
	extendedLeaf = 0x8000_0000
	hwcap2       = ^uint32(0) // in place of a leaf: what the kernel has enabled

	auxvHWCap2      = 26
	auxvSignalFrame = 51 // AT_MINSIGSTKSZ
)

// featureWords is stored by position, so it may only grow at its end. The bits are read raw, as names change with kernels and libraries.
// A bit counts unless it is known to be a mere hint, or of use only to a kernel. Those are what microcode, firmware and hypervisors change.
var featureWords = [...]struct {
	name          string
	leaf, subleaf uint32
	register      int
	ignored       uint32
}{
	// DTES64, MONITOR, DS-CPL, VMX, SMX, EST, TM2, CNXT-ID, SDBG, xTPR, PDCM, PCID, DCA, x2APIC, TSC-Deadline, hypervisor
	{"CPUID.1:ECX", 1, 0, ecx, bits(2, 3, 4, 5, 6, 7, 8, 10, 11, 14, 15, 17, 18, 21, 24, 31)},
	// DS, ACPI, SS, HTT, TM, PBE
	{"CPUID.1:EDX", 1, 0, edx, bits(21, 22, 27, 28, 29, 31)},
	// TSC_ADJUST, SGX, SMEP, INVPCID, RDT-M, RDT-A, SMAP, PT
	{"CPUID.7:EBX", 7, 0, ebx, bits(1, 2, 7, 10, 12, 15, 20, 25)},
	// UMIP, TME, LA57, BUS_LOCK_DETECT, SGX_LC, PKS
	{"CPUID.7:ECX", 7, 0, ecx, bits(2, 13, 16, 24, 30, 31)},
	// SGX-KEYS, SRBDS_CTRL, MD_CLEAR, RTM_ALWAYS_ABORT, TSX_FORCE_ABORT, hybrid, PCONFIG, LBR, and six controls of speculation
	{"CPUID.7:EDX", 7, 0, edx, bits(1, 9, 10, 11, 13, 15, 18, 19, 26, 27, 28, 29, 30, 31)},
	// LASS, ArchPerfmonExt, FRED, LKGS, WRMSRNS, HRESET, MSRLIST
	{"CPUID.7.1:EAX", 7, 1, eax, bits(6, 8, 17, 18, 19, 22, 27)},
	// CET_SSS
	{"CPUID.7.1:EDX", 7, 1, edx, bits(18)},
	// XSAVES, XFD
	{"CPUID.D.1:EAX", stateLeaf, 1, eax, bits(3, 4)},
	// CmpLegacy, SVM, ExtApic, OSVW, IBS, SKINIT, WDT, TCE, TopoExt, and counters
	{"CPUID.80000001:ECX", extendedLeaf + 1, 0, ecx, bits(1, 2, 3, 9, 10, 12, 13, 17, 22, 23, 24, 26, 27, 28)},
	// FFXSR, 1 GB pages
	{"CPUID.80000001:EDX", extendedLeaf + 1, 0, edx, bits(25, 26)},
	// All but CLZERO, RDPRU and MCOMMIT
	{"CPUID.80000008:EBX", extendedLeaf + 8, 0, ebx, ^bits(0, 4, 8)},
	{"AT_HWCAP2", hwcap2, 0, 0, 0},
}

func bits(positions ...int) (mask uint32) {
	for _, position := range positions {
		mask |= 1 << position
	}
	return mask
}

// ask is CPUID, but zero for a leaf that the processor lacks. Intel's would answer with another leaf.
func ask(leaf, subleaf uint32) (registers [4]uint32) {
	if highest, _, _, _ := cpuid(leaf&extendedLeaf, 0); leaf <= highest {
		registers[eax], registers[ebx], registers[ecx], registers[edx] = cpuid(leaf, subleaf)
	}
	return registers
}

func (t *Traits) describeProcessor(auxv map[uintptr]uintptr) {
	for i, word := range featureWords {
		if word.leaf == hwcap2 {
			t.Features[i] = uint32(auxv[auxvHWCap2])
		} else {
			t.Features[i] = ask(word.leaf, word.subleaf)[word.register] &^ word.ignored
		}
	}
	var enabled uint64
	if hasXSave := bits(27); ask(1, 0)[ecx]&hasXSave != 0 {
		low, high := xcr0()
		enabled = uint64(high)<<32 | uint64(low)
	}
	vendor := ask(0, 0)
	layout := fmt.Append(nil, vendor[ebx:], enabled, auxv[auxvSignalFrame])
	for part := uint32(2); part < 64; part++ { // x87 and SSE have fixed places
		if enabled>>part&1 != 0 {
			place := ask(stateLeaf, part)
			const aligned = 2
			layout = fmt.Append(layout, []uint32{place[eax], place[ebx], place[ecx] & aligned})
		}
	}
	t.StateBytes, t.StateLayout = ask(stateLeaf, 0)[ebx], xxh3.Hash(layout)
}
