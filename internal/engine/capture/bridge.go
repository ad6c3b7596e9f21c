package capture

import (
	"bytes"
	"debug/elf"
	"fmt"
	"math/rand/v2"
	"slices"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/platform"
)

// bridge stands where a process had another kernel's vDSO, whose functions' addresses it has kept. It has that one's headers,
// which loaders and unwinders read, and each function jumps to the present one. The next save stores it as plain memory.
// See journal/design/platforms.md.
type bridge struct {
	at   uint64
	code []byte
}

func (b bridge) holds(address uint64) bool { return address-b.at < uint64(len(b.code)) }

// vdsoFile is a vDSO as a bridge needs it.
type vdsoFile struct {
	platform.VDSO
	codeAt  uint64            // from the start of its data
	entries map[string]uint64 // by function, in Code
	text    [][2]uint64       // the start and end of each run of instructions
}

func parseVDSO(v platform.VDSO) (vdsoFile, error) {
	parsed := vdsoFile{VDSO: v, entries: map[string]uint64{}}
	for _, size := range v.DataBytes {
		parsed.codeAt += size
	}
	file, err := elf.NewFile(bytes.NewReader(v.Code))
	if err != nil {
		return parsed, err
	}
	for _, s := range file.Sections {
		if size := uint64(len(v.Code)); s.Flags&elf.SHF_EXECINSTR != 0 && s.Offset <= size && s.Size <= size-s.Offset {
			parsed.text = append(parsed.text, [2]uint64{s.Offset, s.Offset + s.Size})
		}
	}
	symbols, err := file.DynamicSymbols()
	for _, s := range symbols {
		if elf.ST_TYPE(s.Info) == elf.STT_FUNC && s.Name != "__vdso_sgx_enter_enclave" { // no tenant has that device
			parsed.entries[s.Name] = s.Value
		}
	}
	return parsed, err
}

// leadTo returns its code with a jump at each entry to another vDSO's, whose data starts at an address.
// All other instructions become traps, as they would read data that is gone.
func (v vdsoFile) leadTo(next vdsoFile, at uint64) ([]byte, error) {
	const trap = 0xcc
	code := slices.Clone(v.Code)
	for _, run := range v.text {
		copy(code[run[0]:run[1]], bytes.Repeat([]byte{trap}, len(code)))
	}
	for name, entry := range v.entries {
		target, found := next.entries[name]
		if !found {
			return nil, fmt.Errorf("this kernel's vDSO lacks %s", name)
		}
		jump := append(le.AppendUint64([]byte{0x49, 0xbb}, at+next.codeAt+target), 0x41, 0xff, 0xe3) // movabs $target, %r11; jmp *%r11
		end := entry + uint64(len(jump))
		fits := slices.ContainsFunc(v.text, func(run [2]uint64) bool { return run[0] <= entry && entry < end && end <= run[1] })
		for _, other := range v.entries {
			fits = fits && (other <= entry || other >= end)
		}
		if !fits {
			return nil, fmt.Errorf("its vDSO has no room for a jump in %s", name)
		}
		copy(code[entry:], jump)
	}
	return code, nil
}

// planBridges returns one for each process, by pid, and gives each a new place for this kernel's vDSO.
func planBridges(t *tree, saved, here platform.VDSO) (map[int]bridge, error) {
	from, err := parseVDSO(saved)
	if err != nil {
		return nil, unusable("read its vDSO: %w", err)
	}
	to, err := parseVDSO(here)
	if err != nil {
		return nil, unusable("read this kernel's vDSO: %w", err)
	}
	bridges := map[int]bridge{}
	for _, p := range t.Processes {
		if p.Zombie {
			continue
		}
		b := bridge{at: p.VDSOStart + from.codeAt}
		if p.VDSOStart = p.freePlace(); p.VDSOStart == 0 {
			return nil, unusable("process %d has no room for this kernel's vDSO", p.PID)
		} else if b.code, err = from.leadTo(to, p.VDSOStart); err != nil {
			return nil, unusable("%w", err)
		}
		for entry := range slices.Chunk(p.Auxv, 16) {
			if len(entry) == 16 && le.Uint64(entry) == auxvVDSO {
				le.PutUint64(entry[8:], p.VDSOStart+to.codeAt)
			}
		}
		bridges[p.PID] = b
	}
	return bridges, nil
}

// freePlace returns room for a vDSO at a random address, where kernels and runtimes put nothing by themselves, or zero.
func (p *process) freePlace() uint64 {
	const room, places, tries = 1 << 20, 1 << 20, 16
	for range tries {
		at := engineEnd + room*rand.Uint64N(places)
		if !p.Areas.overlap(area{Start: at, End: at + room}) && (at+room <= p.VDSOStart || at >= p.VDSOStart+room) {
			return at
		}
	}
	return 0
}

func (b *program) addBridge(p *process) {
	bridge, needed := b.bridges[p.PID]
	if !needed {
		return
	}
	size := len(bridge.code)
	b.Call(unix.SYS_MMAP, bridge.at, size, readWrite, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_FIXED_NOREPLACE, noFile, 0).Note("map the earlier vdso")
	b.Call(unix.SYS_PROCESS_VM_READV, p.PID, b.Words(bridge.at, size), 1, b.Words(b.Bytes(bridge.code), size), 1, 0).Expect(size).Note("fill the earlier vdso")
	b.Call(unix.SYS_MPROTECT, bridge.at, size, unix.PROT_READ|unix.PROT_EXEC)
}

// checkBridges fails if a thread of the rebuilt tree would go on in the middle of a function that a bridge has replaced.
func (r *Restored) checkBridges() error {
	for _, a := range r.usher.arrivals {
		b, needed := r.program.bridges[a.saved.PID]
		if !needed {
			continue
		}
		for _, th := range a.saved.Threads {
			regs := th.registers()
			if b.holds(regs.Rip) {
				return unusable("thread %d was stopped inside another kernel's vDSO", th.TID)
			} else if inside, err := b.isReturnedTo(a, regs.Rsp); err != nil {
				return unusable("read the stack of thread %d: %w", th.TID, err)
			} else if inside {
				return unusable("a signal has interrupted thread %d inside another kernel's vDSO", th.TID)
			}
		}
	}
	return nil
}

// isReturnedTo looks up a stack for the frame of a signal that came inside the vDSO. A stale frame counts too.
func (b bridge) isReturnedTo(a *arrival, stackPointer uint64) (bool, error) {
	// A struct sigcontext has rsp, rip, eflags and the segments in a row.
	const handlerBytes, mostStacks, userCode, rowBytes = 256 << 10, 16, 0x33, 32
	starts := []uint64{stackPointer}
	for i := 0; i < min(len(starts), mostStacks); i++ {
		start := starts[i] &^ 7
		at := slices.IndexFunc(a.saved.Areas, func(ar area) bool { return ar.Start <= start && start < ar.End && ar.protection() == readWrite })
		if at < 0 {
			continue
		}
		stack := make([]byte, min(a.saved.Areas[at].End-start, handlerBytes))
		if err := copyMemory(unix.ProcessVMReadv, a.pid, start, stack); err != nil {
			return false, err
		}
		for row := stack; len(row) >= rowBytes; row = row[8:] {
			if le.Uint16(row[24:]) != userCode {
				continue
			} else if b.holds(le.Uint64(row[8:])) {
				return true, nil
			} else if earlier := le.Uint64(row); earlier-start >= uint64(len(stack)) { // the handler may have a stack of its own
				starts = append(starts, earlier)
			}
		}
	}
	return false, nil
}
