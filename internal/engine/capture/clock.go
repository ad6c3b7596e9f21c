package capture

import (
	"bytes"
	"slices"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
	"tidewell/internal/engine/stub"
)

const auxvVDSO = 33 // AT_SYSINFO_EHDR

// The instructions that read the processor's counter.
var readCounter, readCounterInOrder = []byte{0x0f, 0x31}, []byte{0x0f, 0x01, 0xf9}

// isReadingClock reports whether the thread may have read the machine's clock and not yet added its namespace's
// offset, which a wake changes. Most stops in the vdso come just after the counter is read. Those do no harm,
// since the vdso has yet to check that its data were steady, and starts again.
func (t *tracee) isReadingClock(vdso []stub.Area) bool {
	if int64(t.regs.Orig_rax) >= 0 {
		return false
	}
	auxv, _ := proc.Read(t.tid, "auxv") // none if it is dead
	code := vdso[len(vdso)-1]
	for entry := range slices.Chunk([]byte(auxv), 16) {
		if le.Uint64(entry) == auxvVDSO && t.regs.Rip-le.Uint64(entry[8:]) < code.End-code.Start {
			before := make([]byte, len(readCounterInOrder))
			_ = copyMemory(unix.ProcessVMReadv, t.tid, t.regs.Rip-uint64(len(before)), before)
			return !bytes.HasSuffix(before, readCounter) && !bytes.Equal(before, readCounterInOrder)
		}
	}
	return false
}
