package capture

import (
	"context"
	"fmt"

	"golang.org/x/sys/unix"

	"tidewell/internal/damage"
	"tidewell/internal/engine/fdstate"
	"tidewell/internal/engine/kept"
	"tidewell/internal/engine/proc"
)

// digestWithin gives up with ctx, so that a thaw does not wait for a large file. That is read on, for the next save.
func digestWithin(ctx context.Context) fdstate.Digester {
	return func(name, link string, stat *unix.Stat_t) (kept.Digest, error) {
		var digest kept.Digest
		read := make(chan error, 1)
		go func() {
			var err error
			digest, err = kept.ReadDigest(link, stat)
			read <- err
		}()
		select {
		case err := <-read:
			if damage.Proved(err) {
				return digest, unsupported("the file %s, which is changing or cannot be read", name)
			}
			return digest, err
		case <-ctx.Done():
			return kept.Digest{}, context.Cause(ctx)
		}
	}
}

// digestOfSystemFile spares the reading of a release's files, which are never replaced.
func (k Keeping) digestOfSystemFile(ctx context.Context) fdstate.Digester {
	return func(name, link string, stat *unix.Stat_t) (kept.Digest, error) {
		if !k.covers(name) {
			known, _ := kept.KnownDigest(stat)
			return known, nil
		}
		return digestWithin(ctx)(name, link, stat)
	}
}

// isLargeReleaseFile reports whether a wake may know a file by its size and time, where those are unchanged.
func (k Keeping) isLargeReleaseFile(path string, sizeBytes int64) bool {
	return (k.OwnRoot || k.Store != nil && !k.covers(path)) && sizeBytes > fdstate.MaxSmallBytes
}

func (k Keeping) needsNoReading(f mappedFile, opened *unix.Stat_t) bool {
	return k.isLargeReleaseFile(f.Path, f.SizeBytes) && opened.Size == f.SizeBytes && opened.Mtim.Nano() == f.ModifiedNs
}

// explainChange gives kept.ErrChanged unless no sandbox could have that file.
func (k Keeping) explainChange(f kept.File) error {
	if k.covers(f.Path) && (f.IsInstalled() || k.Store.Want(f.Digest)) {
		return unusable("%s %w since it was saved", f.Path, kept.ErrChanged)
	}
	return unusable("%s has changed since it was saved", f.Path)
}

// isSameAs reports whether the file that a rebuild has opened, under the stub with that pid, is the one that was saved.
func (f mappedFile) isSameAs(opened *unix.Stat_t, initPID int) bool {
	return f.installed().Matches(opened, func() (none kept.Digest) {
		if known, ok := kept.KnownDigest(opened); ok {
			return known
		}
		root, err := unix.Open(proc.Path(initPID, "root"), unix.O_PATH|unix.O_CLOEXEC, 0)
		if err != nil {
			return none
		}
		defer unix.Close(root)
		fd, err := unix.Openat2(root, f.Path, &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_IN_ROOT | unix.RESOLVE_NO_MAGICLINKS})
		if err != nil {
			return none
		}
		defer unix.Close(fd)
		var found unix.Stat_t
		if unix.Fstat(fd, &found) != nil || found.Dev != opened.Dev || found.Ino != opened.Ino {
			return none
		}
		return kept.DigestOf(fmt.Sprint("/proc/self/fd/", fd), opened)
	})
}
