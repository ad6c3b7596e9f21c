package capture

import (
	"fmt"
	"math/rand/v2"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/pager"
	"tidewell/internal/engine/stub"
)

const workspaceName = "tidewell-restore"

// workspace is the memory that the node shares with a tree that is being rebuilt:
// a page with the runner, and then the table. The processes never unmap it,
// since their last act is to wait in it for the usher.
type workspace struct {
	fd     int
	base   uint64 // where the processes see it; random, as it holds code
	memory []byte
}

func chooseWorkspaceBase() uint64 {
	const margin = 1 << 34 // room for an injection below and the table above
	return (engineStart + margin + rand.Uint64N(engineEnd-engineStart-2*margin)) &^ (pageBytes - 1)
}

func newWorkspace(t *stub.Table, base uint64, key stub.Key) (_ *workspace, err error) {
	w := &workspace{base: base}
	if w.fd, err = unix.MemfdCreate(workspaceName, unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING); err != nil {
		return nil, fmt.Errorf("make workspace: %w", err)
	}
	size := pageBytes + t.Size()
	if err = unix.Ftruncate(w.fd, int64(size)); err == nil {
		_, err = unix.FcntlInt(uintptr(w.fd), unix.F_ADD_SEALS, unix.F_SEAL_SHRINK|unix.F_SEAL_GROW)
	}
	if err == nil {
		w.memory, err = unix.Mmap(w.fd, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_POPULATE)
	}
	if err == nil {
		copy(w.memory, stub.Runner())
		err = t.Place(w.memory[pageBytes:], w.base+pageBytes, key)
	}
	if err != nil {
		w.close()
		return nil, fmt.Errorf("make workspace: %w", err)
	}
	return w, nil
}

// enter adds the steps with which a fork of the stub moves into the workspace,
// whose memfd it has as file.
func (w *workspace) enter(t *stub.Table, file stub.Step) {
	const flags = unix.MAP_SHARED | unix.MAP_FIXED_NOREPLACE
	t.Call(unix.SYS_MMAP, w.base, pageBytes, unix.PROT_READ|unix.PROT_EXEC, flags, file, 0)
	t.Call(unix.SYS_MMAP, w.base+pageBytes, len(w.memory)-pageBytes, unix.PROT_READ|unix.PROT_WRITE, flags, file, pageBytes)
	t.Call(unix.SYS_MMAP, pager.TagAddress, pageBytes, unix.PROT_NONE, flags, file, 0)
	t.Enter(w.base, w.base+pageBytes)
}

// dropBulk frees the contents of files and pipes, which the processes would otherwise
// keep a second copy of for as long as they live. No step after the rebuild has any.
func (w *workspace) dropBulk(t *stub.Table) {
	if from := (pageBytes + t.BulkOffset() + pageBytes - 1) &^ (pageBytes - 1); from < len(w.memory) {
		_ = unix.Madvise(w.memory[from:], unix.MADV_REMOVE) // at worst they stay
	}
}

func (w *workspace) close() {
	if w.memory != nil {
		_ = unix.Munmap(w.memory) // it fails only for a bad range
	}
	unix.Close(w.fd)
}

// latch is a word in the workspace. Tasks wait until it has been counted down to zero.
type latch stub.Ref

func newLatch(t *stub.Table, count int) latch { return latch(t.Words(count)) }

func (l latch) countDown(t *stub.Table) {
	last, done := t.NewLabel(), t.NewLabel()
	t.Add(stub.Ref(l), -1)
	t.JumpIf(0, last)
	t.Jump(done)
	t.Mark(last)
	t.Call(unix.SYS_FUTEX, stub.Ref(l), futexWake, everyWaiter)
	t.Mark(done)
}

func (l latch) await(t *stub.Table) {
	again, done := t.Here(), t.NewLabel()
	count := t.Add(stub.Ref(l), 0)
	t.JumpIf(0, done)
	t.Call(unix.SYS_FUTEX, stub.Ref(l), futexWait, count).Allow(unix.EAGAIN, unix.EINTR)
	t.Jump(again)
	t.Mark(done)
}

// open releases the latch from the node, once the table is placed.
func (l latch) open(t *stub.Table) { openLatch(t.Data(stub.Ref(l), 4)) }

func (l latch) isOpen(t *stub.Table) bool { return le.Uint32(t.Data(stub.Ref(l), 4)) == 0 }
