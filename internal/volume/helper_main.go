package volume

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strconv"
	"sync"

	"github.com/moby/sys/mountinfo"
	"github.com/moby/sys/reexec"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	parallelSyncs  = 8
	fuseHandleType = 0x81 // the kernel's FILEID_INO64_GEN
)

func init() { reexec.Register(helperName, helperMain) }

func helperMain() {
	nodeDied := make(chan os.Signal, 1)
	signal.Notify(nodeDied, nodeDiedSignal)
	signal.Ignore(unix.SIGTERM, unix.SIGINT, unix.SIGHUP, unix.SIGPIPE)
	go func() {
		serveSyncs()
		nodeDied <- nodeDiedSignal
	}()
	<-nodeDied
	nodePID, err := strconv.Atoi(os.Args[len(os.Args)-1])
	if err == nil {
		err = unmountAll(mountSource(nodePID))
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "unmount a dead node's volumes:", err)
		os.Exit(1)
	}
	os.Exit(0)
}

func serveSyncs() {
	var replying sync.Mutex
	replies := json.NewEncoder(os.Stdout)
	for requests := json.NewDecoder(os.Stdin); ; {
		var request syncRequest
		if requests.Decode(&request) != nil {
			return
		}
		go func() {
			reply := syncReply{ID: request.ID}
			if err := syncInodes(request.Dir, request.Inodes); err != nil {
				reply.Error = err.Error()
			}
			replying.Lock()
			defer replying.Unlock()
			_ = replies.Encode(reply) // fails only if the node is dead
		}()
	}
}

func syncInodes(dir string, inodes []uint64) error {
	root, err := unix.Open(dir, unix.O_RDONLY|unix.O_DIRECTORY, 0)
	if err != nil {
		return fmt.Errorf("open %s: %w", dir, err)
	}
	defer unix.Close(root)
	var group errgroup.Group
	group.SetLimit(parallelSyncs)
	for _, number := range inodes {
		group.Go(func() error {
			if err := syncInode(root, number); err != nil {
				return fmt.Errorf("sync inode %d: %w", number, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// syncInode opens by handle, which reaches files without a name too, and only
// those that the kernel has in memory: no other can be dirty.
func syncInode(root int, number uint64) error {
	var handle []byte
	for _, word := range []uint32{uint32(number >> 32), uint32(number), 0} { // the last is the generation
		handle = binary.NativeEndian.AppendUint32(handle, word)
	}
	fd, err := unix.OpenByHandleAt(root, unix.NewFileHandle(fuseHandleType, handle), unix.O_RDONLY)
	if errors.Is(err, unix.ESTALE) {
		return nil
	} else if err != nil {
		return err
	}
	defer unix.Close(fd)
	return unix.Fsync(fd)
}

// unmountAll aborts the mounts of one source. A restarted node may be mounting
// at the same paths meanwhile, so each is pinned and identified first.
func unmountAll(source string) error {
	mounts, err := mountinfo.GetMounts(func(m *mountinfo.Info) (skip, stop bool) { return m.Source != source, false })
	for _, m := range mounts {
		fd, openErr := unix.Open(m.Mountpoint, unix.O_PATH, 0)
		if openErr != nil {
			continue
		}
		var st unix.Statx_t
		statErr := unix.Statx(fd, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_MNT_ID, &st)
		if statErr == nil && int(st.Dev_major) == m.Major && int(st.Dev_minor) == m.Minor {
			err = errors.Join(err, unmount(fmt.Sprintf("/proc/self/fd/%d", fd)))
		}
		_ = unix.Close(fd)
	}
	return err
}
