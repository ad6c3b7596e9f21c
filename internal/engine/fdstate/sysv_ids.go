package fdstate

import "golang.org/x/sys/unix"

// maxSkippedIDs bounds the work of a wake. The kernel too gives an id out again in the end.
const maxSkippedIDs = 1 << 14

var ipcClasses = []ipcClass{segments, semaphores, queues}

// takeID uses up the class's next id in this thread's namespace, which is the only way to learn it. There is none while the class is full.
func (k ipcClass) takeID() (id int, found bool) {
	size, flags := uintptr(1), uintptr(unix.IPC_CREAT)
	if k == queues {
		size = flags
	}
	got, _, errno := unix.Syscall(k.get, unix.IPC_PRIVATE, size, flags)
	return int(got), errno == 0 && k.command(int(got), unix.IPC_RMID, nil) == nil
}

// noteNextIDs lets a wake go on from there. A program that holds the id of a removed object must not reach a new one through it.
func (ipc *sysV) noteNextIDs() {
	ipc.NextIDs = map[string]int{}
	for _, k := range ipcClasses {
		if id, found := k.takeID(); found && id > 0 {
			ipc.NextIDs[k.name] = id
		}
	}
}

func (ipc *sysV) skipUsedIDs() {
	for _, k := range ipcClasses {
		for taken, id, found := 0, -1, true; found && id+1 < ipc.NextIDs[k.name] && taken < maxSkippedIDs; taken++ {
			id, found = k.takeID()
		}
	}
}
