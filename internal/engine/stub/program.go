package stub

import (
	"debug/elf"
	"encoding/binary"
	"fmt"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// The stub's address space is one segment and the vdso. They lie where kernels and runtimes put nothing by themselves.
const (
	// SegmentStart is the stub's lowest address.
	SegmentStart = 0x4d02_0000_0000
	entryPoint   = SegmentStart + 0x100
	runnerStart  = SegmentStart + 0x200
	loopStart    = SegmentStart + 0x800
	rightsStart  = SegmentStart + 0x1f00 // the control message that came with a command
	commandStart = SegmentStart + 0x2000
	commandBytes = 1 << 20
	segmentEnd   = commandStart + commandBytes

	// VDSOStart is where the stub keeps its [vvar] and [vdso] areas.
	VDSOStart   = SegmentStart + 0x1c0000
	reservedEnd = SegmentStart + 0x200000
	// UserEnd is the end of a process's addresses.
	UserEnd = 0x7ffffffff000
)

// The stub's descriptors.
const (
	controlFD  = 3 // a SOCK_SEQPACKET socket to the node
	childrenFD = 4 // a signalfd for SIGCHLD
)

// The loop starts with fixed entries, so that commands can jump to them.
const (
	bootEntry = loopStart
	idleEntry = loopStart + entryBytes
)

// exitReportBytes is the size of the message about a reaped child: the entry
// that reaped it, whose result is the pid, and then the wait status. A reply to
// a command is always longer.
const exitReportBytes = entryBytes + 8

// mainLoop builds the whole life of a stub: reap children, run commands, and
// when the node is gone kill the namespace.
func mainLoop() *Table {
	t := &Table{}
	status := t.Space(8)
	boot, idle, reap := t.NewLabel(), t.NewLabel(), t.NewLabel()
	command, die, exit := t.NewLabel(), t.NewLabel(), t.NewLabel()
	t.Jump(boot)

	t.Mark(idle)
	t.OnError(die)
	t.Call(unix.SYS_POLL, t.Words(controlFD|unix.POLLIN<<32, childrenFD|unix.POLLIN<<32), 2, -1).Allow(unix.EINTR)
	t.Call(unix.SYS_READ, childrenFD, t.Space(128), 128).Allow(unix.EAGAIN)
	t.JumpIf(128, reap)
	t.Mark(command)
	const atControlBytes = 40 // in struct msghdr; each receive overwrites it
	header := t.Words(0, 0, t.Words(commandStart, commandBytes), 1, rightsStart, 0, 0)
	t.set(header+atControlBytes, commandStart-rightsStart)
	t.Call(unix.SYS_RECVMSG, controlFD, header, unix.MSG_DONTWAIT|unix.MSG_CMSG_CLOEXEC).Allow(unix.EAGAIN)
	t.JumpIf(-int(unix.EAGAIN), idle)
	t.JumpIf(0, die)
	t.Jump(commandStart)

	t.Mark(boot)
	t.OnError(exit)
	t.Call(unix.SYS_RT_SIGPROCMASK, unix.SIG_SETMASK, t.Words(-1), 0, 8)
	t.Call(unix.SYS_CLOSE_RANGE, childrenFD, -1)
	t.Call(unix.SYS_SIGNALFD4, -1, t.Words(1<<(unix.SIGCHLD-1)), 8, unix.SFD_NONBLOCK)
	t.Jump(idle)

	// Exiting would kill the namespace too, but only after closing the held
	// userfaultfds, and in between the processes would read zeros.
	t.Mark(die)
	t.OnError(exit)
	t.Call(unix.SYS_KILL, -1, unix.SIGKILL)
	drain := t.Here()
	t.Call(unix.SYS_WAIT4, -1, 0, unix.WALL)
	t.Jump(drain)
	t.Mark(exit)
	t.Call(unix.SYS_EXIT_GROUP, 1)

	t.Mark(reap)
	t.Call(unix.SYS_WAIT4, -1, status, unix.WALL|unix.WNOHANG).Allow(unix.ECHILD)
	t.JumpIf(0, command)
	t.JumpIf(-int(unix.ECHILD), command)
	t.Call(unix.SYS_WRITEV, controlFD, t.Words(reap, entryBytes, status, 8), 2)
	t.Jump(reap)
	return t
}

// executable returns a sealed memfd with the stub as a static ELF program.
var executable = sync.OnceValues(func() (*os.File, error) {
	image := make([]byte, commandStart-SegmentStart)
	headers := struct {
		elf.Header64
		Segment elf.Prog64
	}{
		elf.Header64{
			Ident: [16]byte{0x7f, 'E', 'L', 'F', byte(elf.ELFCLASS64), byte(elf.ELFDATA2LSB), byte(elf.EV_CURRENT)},
			Type:  uint16(elf.ET_EXEC), Machine: uint16(elf.EM_X86_64), Version: uint32(elf.EV_CURRENT),
			Entry: entryPoint, Phoff: 64, Ehsize: 64, Phentsize: 56, Phnum: 1,
		},
		elf.Prog64{
			Type: uint32(elf.PT_LOAD), Flags: uint32(elf.PF_R | elf.PF_W | elf.PF_X), Align: 0x1000,
			Vaddr: SegmentStart, Filesz: uint64(len(image)), Memsz: segmentEnd - SegmentStart,
		},
	}
	if _, err := binary.Encode(image, le, headers); err != nil {
		return nil, fmt.Errorf("encode stub program: %w", err)
	}
	const wide, moveToBX, jumpRelative, startBytes = 0x48, 0xbb, 0xe9, 15
	start := le.AppendUint64([]byte{wide, moveToBX}, bootEntry)
	start = le.AppendUint32(append(start, jumpRelative), runnerStart-entryPoint-startBytes)
	copy(image[entryPoint-SegmentStart:], start)
	copy(image[runnerStart-SegmentStart:loopStart-SegmentStart], Runner())
	if err := mainLoop().Place(image[loopStart-SegmentStart:rightsStart-SegmentStart], loopStart, 0); err != nil {
		return nil, err
	}

	fd, err := unix.MemfdCreate("tidewell-init", unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING|unix.MFD_EXEC)
	if err != nil {
		return nil, fmt.Errorf("create an executable memfd (vm.memfd_noexec must be below 2): %w", err)
	}
	file := os.NewFile(uintptr(fd), "tidewell-init")
	if _, err = file.Write(image); err == nil {
		_, err = unix.FcntlInt(uintptr(fd), unix.F_ADD_SEALS, unix.F_SEAL_WRITE|unix.F_SEAL_GROW|unix.F_SEAL_SHRINK)
	}
	if err != nil {
		file.Close()
		return nil, fmt.Errorf("write stub program: %w", err)
	}
	return file, nil
})
