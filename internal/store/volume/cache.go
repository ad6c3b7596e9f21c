package volume

import (
	"fmt"
	"log/slog"
	"os"
	"strconv"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// With its writeback cache the kernel accepts a write without asking the mount, which then
// cannot refuse it. So /data does without: each write comes here before it returns. A database
// would load five times slower that way. Its volume uses the cache while there is room for all
// that the cache can hold, and has writes sent through once there is not.
//
// The cache is chosen for a whole mount. But the kernel writes through to a set-user-ID
// file, so that the server may clear that bit. Near its limits the mount therefore shows the bit on
// every file. It is not stored, the mount is nosuid, and only the database sees these files.
const (
	writeThroughMode = unix.S_ISUID
	maxDirtyBytes    = 32 << 20
)

func (f *fileSystem) cachesWrites() bool { return f.opts.Overdraft != nil }

func (f *fileSystem) cacheCapabilities() uint64 {
	if !f.cachesWrites() {
		return 0
	}
	return fuse.CAP_WRITEBACK_CACHE | fuse.CAP_HANDLE_KILLPRIV_V2
}

// startCache precedes the first request.
func (f *fileSystem) startCache() {
	if f.cachesWrites() {
		f.steerWrites()
		limitDirtyPages(f.opts.Dir)
	}
}

// limitDirtyPages replaces the kernel's limit, which grows with the machine's memory.
// If it fails, a burst can take the volume that much further past its quota.
func limitDirtyPages(dir string) {
	var st unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, dir, unix.AT_STATX_DONT_SYNC, 0, &st)
	if err == nil {
		err = os.WriteFile(fmt.Sprintf("/sys/class/bdi/%d:%d/max_bytes", st.Dev_major, st.Dev_minor), []byte(strconv.Itoa(maxDirtyBytes)), 0)
	}
	if err != nil {
		slog.Debug("limit a volume's dirty pages", "dir", dir, "err", err)
	}
}

// steerWrites turns writing through on or off as the room requires. The function that it
// returns, which must be called without the lock, waits until the kernel has been told.
func (f *fileSystem) steerWrites() (told func()) {
	if !f.cachesWrites() {
		return func() {}
	}
	f.readSpared()
	quota, disk := f.room()
	margin := int64(maxDirtyBytes)
	if f.writeThrough {
		margin *= 2 // or it would turn with every temporary file
	}
	if short := min(quota, disk, f.roomToUnshare()) < margin; short == f.writeThrough {
		return func() {}
	}
	f.writeThrough = !f.writeThrough
	files := f.cachedFiles()
	told = sync.OnceFunc(func() { f.expireModes(files) })
	if len(files) > 0 {
		go func() {
			told()
			_ = askHelper(helperRequest{Dir: f.opts.Dir, Sync: files}) // so that what is dirty gets counted
		}()
	}
	return told
}

// expireModes makes the kernel ask for the files' attributes before it next writes to them.
func (f *fileSystem) expireModes(files []uint64) {
	const attributesOnly = -1
	for _, number := range files {
		f.server.InodeNotify(number, attributesOnly, 0) // fails for one that it has forgotten
	}
}

// cachedFiles lists the files that the kernel may have pages of.
func (f *fileSystem) cachedFiles() (files []uint64) {
	for _, n := range f.nodes {
		if n.lookups > 0 && n.isFile() {
			files = append(files, n.number)
		}
	}
	return files
}
