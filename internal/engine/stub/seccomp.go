package stub

import (
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/trap"
)

// Key is a stub's secret. Its tables put it in the unused sixth argument of the
// keyed calls, and its seccomp filter lets those calls through only with it. So
// one filter, installed once, serves both the rebuilding of a process and the
// tenant code that the process then runs.
type Key uint64

const keyArgument = 5

// keyedCalls take at most five arguments, and a tenant's filter may deny them.
var keyedCalls = []uintptr{
	unix.SYS_CLONE3, unix.SYS_USERFAULTFD, unix.SYS_SETNS, unix.SYS_UNSHARE,
	unix.SYS_MOUNT, unix.SYS_UMOUNT2, unix.SYS_MOVE_MOUNT, unix.SYS_OPEN_TREE, unix.SYS_PERSONALITY,
}

func isKeyed(number uintptr) bool { return slices.Contains(keyedCalls, number) }

// keyedFilter returns a program that allows keyed calls and leaves all else to
// the tenant's filter. Other calls never reach a load of an argument, so the
// kernel still caches their verdicts.
func keyedFilter(key Key, tenant []unix.SockFilter) []unix.SockFilter {
	const (
		load     = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS
		ifEqual  = unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K
		atNumber = 0
		atArch   = 4
		atKey    = 16 + 8*keyArgument
	)
	checkKey := []unix.SockFilter{
		{Code: load, K: atKey},
		{Code: ifEqual, K: uint32(key), Jf: 3},
		{Code: load, K: atKey + 4},
		{Code: ifEqual, K: uint32(key >> 32), Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	program := []unix.SockFilter{
		{Code: load, K: atArch},
		{Code: ifEqual, K: unix.AUDIT_ARCH_X86_64, Jf: uint8(1 + len(keyedCalls) + len(checkKey))},
		{Code: load, K: atNumber},
	}
	for i, number := range keyedCalls {
		program = append(program, unix.SockFilter{Code: ifEqual, K: uint32(number), Jt: uint8(len(keyedCalls) - 1 - i)})
	}
	program[len(program)-1].Jf = uint8(len(checkKey))
	return slices.Concat(program, checkKey, tenant)
}

// InstallFilter adds a step that installs a seccomp filter with the given flags.
func (t *Table) InstallFilter(program []unix.SockFilter, flags int) Step {
	var encoded []byte
	for _, in := range program {
		encoded = le.AppendUint32(append(le.AppendUint16(encoded, in.Code), in.Jt, in.Jf), in.K)
	}
	return t.Call(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags|unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW,
		t.Words(len(program), encoded)).Note("install a seccomp filter")
}

// holdSyncs makes the syncs of the stub's later children wait for sync.
func (i *Init) holdSyncs(sync trap.Syncer) error {
	const stubsCopy = 0 // its lowest free descriptor
	t := &Table{}
	t.InstallFilter(trap.HoldSyncs(unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW}), trap.Flags).Expect(stubsCopy)
	if err := i.Run(t); err != nil {
		return err
	}
	i.pidfdMu.Lock()
	listener, err := unix.PidfdGetfd(i.pidfd, stubsCopy, 0)
	i.pidfdMu.Unlock()
	if err != nil {
		return fmt.Errorf("take the listener for syncs: %w", err)
	}
	sync.Witness.Watch(listener)
	go trap.ServeSyncs(listener, sync)
	t = &Table{}
	t.Call(unix.SYS_CLOSE, stubsCopy)
	return i.Run(t)
}
