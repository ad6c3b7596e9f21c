package fdstate

import (
	"bytes"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/kept"
	"tidewell/internal/engine/proc"
)

const memoryDeviceMajor = 1 // null, zero, full, random and urandom, which have no state

// describeFile handles a descriptor whose link in /proc is a path.
func (c *capturer) describeFile(h held, path string, d *description) (err error) {
	mount := c.mounts[h.info.Int("mnt_id")]
	d.Kind, d.Path, d.Offset = kindPath, []byte(path), h.info.Int("pos")
	if d.Flags&unix.O_TMPFILE == unix.O_TMPFILE {
		d.Flags &^= unix.O_TMPFILE
	}
	marked := strings.HasSuffix(path, proc.DeletedSuffix)
	if proc.IsCover(mount) && proc.IsOfLaterThread(path) {
		return busyWithThreadFile(path)
	} else if proc.IsCover(mount) {
		return nil
	} else if mount == nil && path == "/" { // a cover that has come off, which the node must not touch
		d.markAsReaped("stat")
		return nil
	} else if mount != nil && mount.FSType == "proc" && isOfReapedProcess(h, strings.TrimSuffix(path, proc.DeletedSuffix)) {
		d.markAsReaped(filepath.Base(strings.TrimSuffix(path, proc.DeletedSuffix)))
		return nil
	} else if mount != nil && mount.FSType == "proc" && c.hasOutlivedProcess(h, path) {
		return d.describeOutliver(strings.TrimSuffix(path, proc.DeletedSuffix))
	} else if proc.IsFUSE(mount) {
		return c.describeVolumeFile(h, path, proc.Device(mount), d)
	}
	var st unix.Stat_t
	if err := unix.Stat(h.path(), &st); err != nil {
		return fmt.Errorf("stat %s: %w", path, err)
	}
	if mount != nil && mount.FSType == "overlay" { // which is not told of a removal or a rename beneath it
		marked = marked || st.Nlink == 0 || st.Mode&unix.S_IFMT == unix.S_IFREG && c.tree.HasLostName != nil && c.tree.HasLostName(path, &st)
	}
	paged, isPaged := c.tree.Paged[[2]uint64{st.Dev, st.Ino}]
	switch format := st.Mode & unix.S_IFMT; {
	case isPaged:
		d.Path = nil
		c.makeExternal(d, pagedPrefix+strconv.Itoa(paged))
	case mount != nil && (mount.FSType == "mqueue" || mount.FSType == "hugetlbfs"):
		return unsupported("%s, a file of type %s", path, mount.FSType)
	case format == unix.S_IFCHR && unix.Major(st.Rdev) == memoryDeviceMajor:
		d.Offset = 0
	case format == unix.S_IFCHR || format == unix.S_IFBLK:
		return unsupported("the open device %s", path)
	case marked && format == unix.S_IFREG && (mount == nil || mount.FSType != "proc"):
		d.Kind, d.Path = kindObject, nil
		d.Index, err = c.saveObject(h.path(), path)
		if strings.HasSuffix(path, fmt.Sprintf("/#%d%s", st.Ino, proc.DeletedSuffix)) && c.isTempDevice(st.Dev) { // how O_TMPFILE names it
			c.state.Linkable[d.Index] = linkable{Folder: []byte(mount.Mountpoint), Mode: int(st.Mode &^ unix.S_IFMT)}
		}
	case marked || mount == nil:
		return unsupported("%s, which is open but has no path in the sandbox", path)
	case mount.FSType == "proc" && proc.IsOfLaterThread(path):
		return busyWithThreadFile(path)
	case format == unix.S_IFDIR && d.Offset != 0:
		return checkListed(h, path, d.Offset)
	case format == unix.S_IFIFO && d.Flags&unix.O_PATH == 0:
		return c.describePipe(h, path, d)
	case format == unix.S_IFREG && strings.HasPrefix(mount.Options, "ro") && st.Blocks > 0:
		return d.stamp(h.path(), &st, c.tree.DigestLarge)
	case format == unix.S_IFREG && c.isTempDevice(st.Dev) && (looksLikeDatabase(h, path) || c.mayBeHeadlessDatabase(h, d, st.Size)):
		return unsupported("the SQLite database %s, which is open outside a volume", path)
	}
	return err
}

// checkListed fails while a folder is listed in part. Only on a volume does an offset name the same place after a wake.
func checkListed(h held, path string, offset int) error {
	fd, err := unix.Open(h.path(), unix.O_RDONLY|unix.O_DIRECTORY|unix.O_NOATIME|unix.O_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("open %s: %w", path, err)
	}
	defer unix.Close(fd)
	if _, err := unix.Seek(fd, int64(offset), unix.SEEK_SET); err != nil {
		return fmt.Errorf("seek in %s: %w", path, err)
	}
	if n, err := unix.Getdents(fd, make([]byte, pageBytes)); err != nil {
		return fmt.Errorf("list %s: %w", path, err)
	} else if n > 0 {
		return busy("the folder " + path + " is listed in part")
	}
	return nil
}

func busyWithThreadFile(path string) error {
	return busy(path + ", which belongs to a thread, is open")
}

// MaxSmallBytes is the largest file that is always read for its digest.
const MaxSmallBytes = 256 << 20

// stamp notes which version of a read-only file is open. A thaw waits for this, so a large one is left to digestLarge.
func (d *description) stamp(link string, st *unix.Stat_t, digestLarge Digester) (err error) {
	d.Stamp = stampOf(st)
	var digest kept.Digest
	if st.Size <= MaxSmallBytes {
		digest = kept.DigestOf(link, st)
	} else if digest, err = digestLarge(string(d.Path), link, st); err != nil {
		return err
	}
	if digest != (kept.Digest{}) {
		d.Digest = digest[:]
	}
	return nil
}

func stampOf(st *unix.Stat_t) *stamp {
	return &stamp{SizeBytes: st.Size, ModifiedNanos: st.Mtim.Nano()}
}

func (o OpenOptions) checkFile(d *description) error {
	if o.KnownByStamp != nil && o.KnownByStamp(string(d.Path), d.Stamp.SizeBytes) {
		undigested := *d
		if undigested.Digest = nil; checkStamp(o.InitPID, &undigested) == nil {
			return nil
		}
	}
	return checkStamp(o.InitPID, d)
}

// checkStamp fails if a read-only file is not the one that was open at capture.
func checkStamp(initPID int, d *description) error {
	root, err := unix.Open(proc.Path(initPID, "root"), unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("open sandbox root: %w", err)
	}
	defer unix.Close(root)
	fd, err := unix.Openat2(root, string(d.Path), &unix.OpenHow{
		Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_IN_ROOT | unix.RESOLVE_NO_SYMLINKS,
	})
	if err != nil {
		return fmt.Errorf("find open file %s: %w", d.Path, err)
	}
	defer unix.Close(fd)
	var st unix.Stat_t
	if err := unix.Fstat(fd, &st); err != nil {
		return fmt.Errorf("stat %s: %w", d.Path, err)
	}
	same := *stampOf(&st) == *d.Stamp
	if d.Digest != nil && st.Size == d.Stamp.SizeBytes && st.Mode&unix.S_IFMT == unix.S_IFREG {
		digest := kept.DigestOf(fmt.Sprint("/proc/self/fd/", fd), &st)
		same = bytes.Equal(digest[:], d.Digest)
	}
	if !same {
		return fmt.Errorf("open file %s %w since the image was made", d.Path, kept.ErrChanged)
	}
	return nil
}
