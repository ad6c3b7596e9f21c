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
	"sync/atomic"
	"time"

	"github.com/moby/sys/mountinfo"
	"github.com/moby/sys/reexec"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	lastThreadPatience = 10 * time.Second
	parallelSyncs      = 8
	parallelFetches    = 8
	fuseHandleType     = 0x81 // the kernel's FILEID_INO64_GEN
)

func init() { reexec.Register(helperName, helperMain) }

func helperMain() {
	nodeDied := make(chan os.Signal, 1)
	signal.Notify(nodeDied, nodeDiedSignal)
	signal.Ignore(unix.SIGTERM, unix.SIGINT, unix.SIGHUP, unix.SIGPIPE)
	nodeGone := make(chan struct{})
	go func() {
		serveRequests()
		close(nodeGone)
		nodeDied <- nodeDiedSignal
	}()
	<-nodeDied
	nodePID, err := strconv.Atoi(os.Args[len(os.Args)-1])
	if err == nil {
		err = unmountAll(mountSource(nodePID)) // which frees the node's threads that wait for a volume
		select {
		case <-nodeGone:
		case <-time.After(lastThreadPatience):
		}
		err = errors.Join(err, unmountAll(mountSource(nodePID))) // one of them may have been mounting
		removeIdleDevices()
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "unmount a dead node's volumes:", err)
		os.Exit(1)
	}
	os.Exit(0)
}

func serveRequests() {
	var replying sync.Mutex
	replies := json.NewEncoder(os.Stdout)
	_ = replies.Encode(helperReply{}) // ready
	for requests := json.NewDecoder(os.Stdin); ; {
		var request helperRequest
		if requests.Decode(&request) != nil {
			return
		}
		go func() {
			reply := helperReply{ID: request.ID}
			for _, socket := range request.Sockets {
				removeIfDead(request.Dir, string(socket))
			}
			if len(request.Fetch) > 0 {
				fetchAll(request.Dir, request.Fetch)
			} else if err := errors.Join(eachInode(request.Dir, request.Sync, syncPages), eachInode(request.Dir, request.Evict, evictPages)); err != nil {
				reply.Error = err.Error()
			}
			replying.Lock()
			defer replying.Unlock()
			_ = replies.Encode(reply) // fails only if the node is dead
		}()
	}
}

// fetchAll brings names and pages into the kernel's caches. The paths are a
// tenant's and may lead anywhere by now, so they are held within the mount.
func fetchAll(dir string, fetches []fetch) {
	root, err := unix.Open(dir, unix.O_PATH|unix.O_DIRECTORY, 0)
	if err != nil {
		return
	}
	defer unix.Close(root)
	_, _ = unix.Getxattr(dir, "user.any", nil) // once refused, the kernel does not ask before the first write
	var workers sync.WaitGroup
	var taken, fetchedBytes atomic.Int64
	for range min(parallelFetches, len(fetches)) {
		workers.Go(func() {
			for i := taken.Add(1); i <= int64(len(fetches)); i = taken.Add(1) {
				f := fetches[i-1]
				if fetchedBytes.Load() >= maxFetchBytes {
					f.Bytes = 0
				}
				fetchedBytes.Add(fetchOne(root, f))
			}
		})
	}
	workers.Wait()
}

func fetchOne(root int, f fetch) (bytes int64) {
	how := unix.OpenHow{Flags: unix.O_PATH, Resolve: unix.RESOLVE_BENEATH | unix.RESOLVE_NO_SYMLINKS | unix.RESOLVE_NO_XDEV}
	fd, err := unix.Openat2(root, f.Path, &how)
	if err != nil {
		return 0
	}
	defer unix.Close(fd)
	var st unix.Stat_t
	if f.Bytes == 0 || unix.Fstat(fd, &st) != nil || st.Mode&unix.S_IFMT != unix.S_IFREG {
		return 0
	}
	file, err := unix.Open(fdPath(fd), unix.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return 0
	}
	if bytes = st.Size; bytes > maxHintBytes {
		bytes = f.Bytes
	}
	_ = unix.Fadvise(file, 0, bytes, unix.FADV_WILLNEED)
	_, _ = unix.Pread(file, make([]byte, 1), max(bytes-1, 0))
	_ = unix.Close(file)
	// The read and the close make the kernel doubt the attributes, so it would ask for them again at the program's first stat.
	_ = unix.Fstat(fd, &st)
	return bytes
}

func fdPath(fd int) string { return fmt.Sprint("/proc/self/fd/", fd) }

// Unlike fsync, neither this nor the close sends a request for a clean file. Before Linux 6.16 only the close waits for the mount.
func syncPages(fd int) error {
	return unix.SyncFileRange(fd, 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
}

func evictPages(fd int) error { return unix.Fadvise(fd, 0, 0, unix.FADV_DONTNEED) }

func eachInode(dir string, inodes []uint64, use func(fd int) error) error {
	if len(inodes) == 0 {
		return nil
	}
	root, err := unix.Open(dir, unix.O_RDONLY|unix.O_DIRECTORY, 0)
	if err != nil {
		return fmt.Errorf("open %s: %w", dir, err)
	}
	defer unix.Close(root)
	var group errgroup.Group
	group.SetLimit(parallelSyncs)
	for _, number := range inodes {
		group.Go(func() error {
			if err := useInode(root, number, use); err != nil {
				return fmt.Errorf("inode %d: %w", number, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// useInode opens by handle, which reaches files without a name too, and only
// those that the kernel has in memory: no other can be dirty.
func useInode(root int, number uint64, use func(fd int) error) error {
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
	return errors.Join(use(fd), unix.Close(fd))
}

// unmountAll aborts the mounts of one source. A restarted node may be mounting
// at the same paths meanwhile, so each is pinned and identified first.
func unmountAll(source string) error {
	mounts, err := mountinfo.GetMounts(func(m *mountinfo.Info) (skip, stop bool) {
		return m.Source != source && m.FSType != "fuseblk."+source, false
	})
	for _, m := range mounts {
		fd, openErr := unix.Open(m.Mountpoint, unix.O_PATH, 0)
		if openErr != nil {
			continue
		}
		var st unix.Statx_t
		statErr := unix.Statx(fd, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_MNT_ID, &st)
		if statErr == nil && int(st.Dev_major) == m.Major && int(st.Dev_minor) == m.Minor {
			err = errors.Join(err, unmount(fdPath(fd)))
		}
		_ = unix.Close(fd)
	}
	return err
}
