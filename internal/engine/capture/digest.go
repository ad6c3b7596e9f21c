package capture

import (
	"errors"
	"fmt"
	"io"
	"os"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/singleflight"
	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
)

// A program that was copied or built on each machine has another modification time on
// each. Its digest lets an image run there all the same.
const (
	maxDigestedBytes = 512 << 20
	keptDigests      = 2048
)

// digest stands for a file's content. The zero digest matches nothing.
type digest [16]byte

// fileVersion changes with a file's content, since nobody can set a change time.
type fileVersion struct {
	device, inode uint64
	changed       unix.Timespec
}

func versionOf(stat *unix.Stat_t) fileVersion { return fileVersion{stat.Dev, stat.Ino, stat.Ctim} }

// All stacks map the same runtimes, so a node reads each once.
var (
	digests, _ = lru.New[fileVersion, digest](keptDigests)
	digesting  singleflight.Group
)

// digestOf returns the digest of the regular file behind a link in /proc, or zero if there is none to be had.
func digestOf(link string, stat *unix.Stat_t) digest {
	version := versionOf(stat)
	if known, ok := digests.Get(version); ok || stat.Size > maxDigestedBytes {
		return known
	}
	sum, err, _ := digesting.Do(fmt.Sprint(version), func() (any, error) {
		file, err := os.Open(link)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		hash := xxh3.New()
		var after unix.Stat_t
		if _, err := io.Copy(hash, file); errors.Join(err, unix.Fstat(int(file.Fd()), &after)) != nil || versionOf(&after) != version {
			return nil, errors.New("it changed or could not be read")
		}
		sum := digest(hash.Sum128().Bytes())
		digests.Add(version, sum)
		return sum, nil
	})
	if err != nil {
		return digest{}
	}
	return sum.(digest)
}

// isSameAs reports whether the file that a rebuild has opened, under the stub with that pid, is the one that was saved.
func (f mappedFile) isSameAs(opened *unix.Stat_t, initPID int) bool {
	if opened.Size != f.SizeBytes {
		return false
	} else if opened.Mtim.Nano() == f.ModifiedNs {
		return true
	} else if f.Digest == (digest{}) || opened.Mode&unix.S_IFMT != unix.S_IFREG {
		return false
	}
	root, err := unix.Open(proc.Path(initPID, "root"), unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(root)
	fd, err := unix.Openat2(root, f.Path, &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_IN_ROOT | unix.RESOLVE_NO_SYMLINKS})
	if err != nil {
		return false
	}
	defer unix.Close(fd)
	var found unix.Stat_t
	return unix.Fstat(fd, &found) == nil && versionOf(&found) == versionOf(opened) && digestOf(fmt.Sprint("/proc/self/fd/", fd), opened) == f.Digest
}
