package volume

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tidewell/internal/wait"
)

// As under Linux's relatime, a read moves a file's time of access if that is older than its last change or than a day.
const accessLag, accessCheckEvery = 24 * time.Hour, time.Hour

// keepsTimes reports whether the mount keeps those of birth and access. Only an app looks at them.
func (f *fileSystem) keepsTimes() bool { return f.opts.StoresBirths != nil }

// withTimes fills in those that were not stored. The file's next change stores them.
func (a attr) withTimes(now time.Time) attr {
	if a.mode == 0 || a.birthNS != 0 {
		return a
	}
	if a.ctimeNS == 0 { // the root of an empty volume
		a.mtimeNS, a.ctimeNS = now.UnixNano(), now.UnixNano()
	}
	// A guess must not be early, or a sweep would take a new file. No read of an earlier release moved the time of
	// access, so that is the birth unless a program has set it. That leaves it round, or the other two apart.
	if a.birthNS = a.ctimeNS; a.mtimeNS == a.ctimeNS && a.atimeNS%int64(time.Millisecond) != 0 {
		a.birthNS = min(a.atimeNS, a.ctimeNS)
	}
	if a.isDir() {
		a.atimeNS = cmp.Or(a.atimeNS, a.birthNS)
	}
	return a
}

func (f *fileSystem) Statx(_ <-chan struct{}, in *fuse.StatxIn, out *fuse.StatxOut) fuse.Status {
	if !f.keepsTimes() {
		return fuse.ENOSYS
	}
	return f.view(in.NodeId, func(n *node) error {
		var a fuse.Attr
		f.fillAttr(n, &a)
		out.Statx = statxOf(a)
		out.Mask |= unix.STATX_BTIME
		out.Atime, out.Mtime, out.Ctime, out.Btime = statxTime(n.atimeNS), statxTime(n.mtimeNS), statxTime(n.ctimeNS), statxTime(n.birthNS)
		out.SetTimeout(cacheTimeout)
		return nil
	})
}

// statxOf leaves the times at zero.
func statxOf(a fuse.Attr) fuse.Statx {
	return fuse.Statx{
		Mask: unix.STATX_BASIC_STATS,
		Ino:  a.Ino, Size: a.Size, Mode: uint16(a.Mode), Nlink: a.Nlink, Uid: a.Uid, Gid: a.Gid, Blksize: a.Blksize, Blocks: a.Blocks,
	}
}

func statxTime(ns int64) fuse.SxTime {
	t := time.Unix(0, ns)
	return fuse.SxTime{Sec: uint64(t.Unix()), Nsec: uint32(t.Nanosecond())}
}

func (a attr) accessIsOld(now time.Time) bool { return a.atimeNS < now.Add(-accessLag).UnixNano() }

// noteRead asks for no commit: the time goes with the next batch, at the latest that of the sleep.
func (f *fileSystem) noteRead(n *node) {
	if !f.keepsTimes() {
		return
	}
	if now := time.Now(); n.atimeNS <= n.ctimeNS || n.accessIsOld(now) {
		n.atimeNS = now.UnixNano()
		f.touch(n)
		f.endChange()
	}
}

// watchReads has the kernel drop the files' pages, as the mount hears of no read from its cache. It needs the lock free.
func (f *fileSystem) watchReads(files ...uint64) {
	if len(files) == 0 {
		return
	}
	if err := askHelper(helperRequest{Dir: f.opts.Dir, Evict: files}); err != nil {
		slog.Debug("drop files from the cache", "dir", f.opts.Dir, "err", err)
	}
}

// watchIdleFiles is for an app that stays awake for days. Each wake has a new mount, with nothing cached.
func (f *fileSystem) watchIdleFiles() {
	for wait.For(f.alive, accessCheckEvery) {
		f.watchReads(f.idleFiles(time.Now())...)
	}
}

func (f *fileSystem) idleFiles(now time.Time) (idle []uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, number := range f.cachedFiles() {
		if f.nodes[number].accessIsOld(now) {
			idle = append(idle, number)
		}
	}
	return idle
}

// Times are those of a file that tar does not restore, in nanoseconds since 1970.
type Times struct{ BirthNS, AccessNS int64 }

// SetTimes dates the file at a clean path below the root, if there is one. It follows no link.
func (m *Mounted) SetTimes(path string, times Times) error {
	f, number := m.fs, uint64(0)
	f.change(rootInode, func(n *node) (err error) {
		if n, err = f.walk(n, path); n == nil {
			return err
		}
		number, n.birthNS, n.atimeNS, n.ctimeNS = n.number, times.BirthNS, times.AccessNS, time.Now().UnixNano()
		f.touch(n)
		return nil
	})
	if number != 0 {
		f.expireModes([]uint64{number})
	}
	return f.failure()
}
