package fdstate

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	segmentDoomed   = 0o1000 // SHM_DEST: it goes when the last process detaches
	semaphoreGetAll = 13
	semaphoreSetAll = 17
	messageCopy     = 0o40000 // MSG_COPY
	messageTypeSize = 8
)

// ipcClass is one of the three kinds of System V object.
type ipcClass struct {
	name         string // as under /proc/sysvipc
	get, control uintptr
}

var (
	segments   = ipcClass{"shm", unix.SYS_SHMGET, unix.SYS_SHMCTL}
	semaphores = ipcClass{"sem", unix.SYS_SEMGET, unix.SYS_SEMCTL}
	queues     = ipcClass{"msg", unix.SYS_MSGGET, unix.SYS_MSGCTL}
)

// each calls fn for every object of the class in this thread's namespace. size
// counts a segment's bytes, a set's semaphores or a queue's bytes.
func (k ipcClass) each(fn func(id ipcIdentity, size int) error) error {
	text, err := os.ReadFile("/proc/sysvipc/" + k.name)
	if err != nil {
		return fmt.Errorf("list System V objects: %w", err)
	}
	for _, line := range strings.Split(strings.TrimSpace(string(text)), "\n")[1:] {
		var id ipcIdentity
		var size int
		if _, err := fmt.Sscanf(line, "%d %d %o %d", &id.Key, &id.ID, &id.Mode, &size); err != nil {
			return fmt.Errorf("parse System V object %q: %w", line, err)
		}
		if err := fn(id, size); err != nil {
			return fmt.Errorf("save System V %s %d: %w", k.name, id.ID, err)
		}
	}
	return nil
}

func (c *capturer) saveSysV() error {
	ipc := &c.state.IPC
	return inNamespace(c.anyPID(), "ipc", func() error {
		ipc.noteNextIDs()
		return errors.Join(
			segments.each(func(id ipcIdentity, size int) error {
				saved, err := readSegment(id.ID, size, &c.budget)
				ipc.Segments = append(ipc.Segments, segment{Identity: id, Content: saved})
				return err
			}),
			semaphores.each(func(id ipcIdentity, count int) error {
				if c.mayUndoSemaphores() {
					return unsupported("a System V semaphore, in a program that has used SEM_UNDO or has threads")
				}
				values := make([]byte, 2*count)
				ipc.Semaphores = append(ipc.Semaphores, semaphoreSet{Identity: id, Values: values})
				return errors.Join(semaphores.command(id.ID, semaphoreGetAll, values), c.budget.spend(len(values)))
			}),
			queues.each(func(id ipcIdentity, size int) error {
				messages, err := peekQueue(id.ID, size, &c.budget)
				ipc.Queues = append(ipc.Queues, messageQueue{Identity: id, Messages: messages})
				return err
			}),
		)
	})
}

// mayUndoSemaphores reports whether a process has a list of adjustments for its exit, which cannot be read.
// A process gets one, if only an empty one, with its first SEM_UNDO or its first thread. The stub has none.
func (c *capturer) mayUndoSemaphores() bool {
	const sameUndoList = 6 // KCMP_SYSVSEM
	return slices.ContainsFunc(c.tree.Procs, func(p Process) bool {
		order, _, errno := unix.Syscall6(unix.SYS_KCMP, uintptr(p.PID), uintptr(c.tree.InitPID), sameUndoList, 0, 0, 0)
		return errno != 0 || order != 0
	})
}

func readSegment(id, sizeBytes int, b *budget) (content, error) {
	saved := content{SizeBytes: int64(sizeBytes)}
	if sizeBytes > maxContentBytes { // reading would bring every page of it into memory
		return saved, unsupported("a System V segment of more than %d MiB", maxContentBytes>>20)
	}
	memory, err := unix.SysvShmAttach(id, 0, unix.SHM_RDONLY)
	if err != nil {
		return saved, err
	}
	err = saved.add(0, memory, b)
	return saved, errors.Join(err, unix.SysvShmDetach(memory))
}

func peekQueue(id, sizeBytes int, b *budget) ([][]byte, error) {
	var messages [][]byte
	buffer := make([]byte, messageTypeSize+sizeBytes)
	for {
		n, err := copyMessage(id, len(messages), buffer)
		if errors.Is(err, unix.ENOMSG) {
			return messages, nil
		} else if err != nil {
			return nil, err
		}
		if err := b.spend(messageTypeSize + n); err != nil {
			return nil, err
		}
		messages = append(messages, slices.Clone(buffer[:messageTypeSize+n]))
	}
}

// ipcMaker makes the objects of one class under their old ids, for the tenant.
type ipcMaker struct {
	ipcClass
	uid    int
	nextID int // what a fresh namespace hands out unasked, or -1 once unknown
}

func (m *ipcMaker) create(id ipcIdentity, size int) error {
	if id.ID == m.nextID {
		m.nextID++
	} else {
		m.nextID = -1
		if err := os.WriteFile("/proc/sys/kernel/"+m.name+"_next_id", []byte(strconv.Itoa(id.ID)), 0); err != nil {
			return fmt.Errorf("choose System V id: %w", err)
		}
	}
	flags := uintptr(unix.IPC_CREAT | unix.IPC_EXCL | id.Mode&0o777)
	second, third := uintptr(size), flags
	if m.ipcClass == queues {
		second = flags
	}
	got, _, errno := unix.Syscall(m.get, uintptr(id.Key), second, third)
	if errno != 0 {
		return fmt.Errorf("make System V %s %d: %w", m.name, id.ID, errno)
	} else if int(got) != id.ID {
		return fmt.Errorf("make System V %s %d: got id %d", m.name, id.ID, got)
	}
	// All three status structures start with the key, the user and the group.
	status := make([]byte, 128)
	if err := m.command(id.ID, unix.IPC_STAT, status); err != nil {
		return err
	}
	binary.NativeEndian.PutUint32(status[4:], uint32(m.uid))
	binary.NativeEndian.PutUint32(status[8:], uint32(m.uid))
	return m.command(id.ID, unix.IPC_SET, status)
}

// create runs in the new tree's IPC namespace.
func (ipc *sysV) create(uid int) error {
	maker := ipcMaker{ipcClass: segments, uid: uid}
	for _, s := range ipc.Segments {
		if err := maker.create(s.Identity, int(s.Content.SizeBytes)); err != nil {
			return err
		}
		if err := fillSegment(s); err != nil {
			return fmt.Errorf("fill System V segment: %w", err)
		}
	}
	maker = ipcMaker{ipcClass: semaphores, uid: uid}
	for _, s := range ipc.Semaphores {
		if err := maker.create(s.Identity, len(s.Values)/2); err != nil {
			return err
		}
		if err := semaphores.command(s.Identity.ID, semaphoreSetAll, s.Values); err != nil {
			return err
		}
	}
	maker = ipcMaker{ipcClass: queues, uid: uid}
	for _, q := range ipc.Queues {
		if err := maker.create(q.Identity, 0); err != nil {
			return err
		}
		for _, message := range q.Messages {
			if err := sendMessage(q.Identity.ID, message); err != nil {
				return fmt.Errorf("refill System V queue: %w", err)
			}
		}
	}
	ipc.skipUsedIDs()
	return nil
}

func fillSegment(s segment) error {
	memory, err := unix.SysvShmAttach(s.Identity.ID, 0, 0)
	if err != nil {
		return err
	}
	for _, e := range s.Content.Extents {
		copy(memory[e.Offset:], e.Data)
	}
	return unix.SysvShmDetach(memory)
}

func (ipc *sysV) empty() bool {
	return len(ipc.Segments)+len(ipc.Semaphores)+len(ipc.Queues)+len(ipc.NextIDs) == 0
}

// doomSegments marks again the segments that were marked for removal. Any
// earlier, with nothing attached, they would vanish at once.
func (p *Plan) doomSegments() {
	for _, s := range p.state.IPC.Segments {
		if s.Identity.Mode&segmentDoomed != 0 {
			p.finish.call("mark System V segment for removal", unix.SYS_SHMCTL, s.Identity.ID, unix.IPC_RMID, 0)
		}
	}
}
