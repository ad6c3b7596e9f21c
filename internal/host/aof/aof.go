// Package aof mends Redis's append-only files after a crash, before Redis loads them. Redis alone cuts a torn
// file back to a whole command, which can leave a transaction open. See journal/design/mending-the-redis-file.md.
package aof

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"
)

const (
	// Folder holds the files, within Redis's own folder.
	Folder = "appendonlydir"
	// Marker is made beside Folder once Mend has returned. The releases that do not mend delete temp-* at each boot,
	// so while it exists nothing has been appended behind a tear.
	Marker = "temp-mended"

	manifest      = Folder + "/appendonly.aof.manifest"
	manifestLimit = 16 << 20
	draft         = "temp-mending.aof"
)

// Mend takes each unfinished command and transaction out of the files in dir, and returns how many bytes that was.
// It may be cut short and repeated. It leaves a file that no crash explains as it is, for Redis to refuse.
func Mend(dir *os.Root) (removed int64, _ error) {
	names, err := appendedFiles(dir)
	if err != nil {
		return 0, err
	}
	_, err = dir.Lstat(Marker)
	unmarked := errors.Is(err, fs.ErrNotExist)
	if err != nil && !unmarked {
		return 0, err
	}
	isEnd := true
	for _, name := range slices.Backward(names) {
		before, after, err := mendFile(dir, name, isEnd, unmarked)
		if errors.Is(err, errMalformed) || errors.Is(err, fs.ErrNotExist) {
			break
		} else if err != nil {
			return removed, fmt.Errorf("mend %s: %w", name, err)
		}
		removed, isEnd = removed+before-after, isEnd && before == 0
	}
	return removed, nil
}

// appendedFiles lists all but the base, which gets its name only once it is whole.
func appendedFiles(dir *os.Root) (names []string, _ error) {
	file, _, err := openRegular(dir, manifest)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, manifestLimit))
	for line := range strings.Lines(string(text)) {
		entry := map[string]string{}
		for pair := range slices.Chunk(strings.Fields(line), 2) {
			entry[pair[0]] = pair[len(pair)-1]
		}
		if entry["type"] == "i" {
			names = append(names, path.Join(Folder, entry["file"]))
		}
	}
	return names, err
}

func openRegular(dir *os.Root, name string) (*os.File, fs.FileInfo, error) {
	file, err := dir.OpenFile(name, os.O_RDWR|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, nil, err
	}
	info, err := file.Stat()
	if err == nil && !info.Mode().IsRegular() {
		err = fmt.Errorf("%s is no regular file", name)
	}
	if err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	return file, info, nil
}

// mendFile returns the file's lengths. isEnd says that no later file has anything.
func mendFile(dir *os.Root, name string, isEnd, unmarked bool) (before, after int64, _ error) {
	file, info, err := openRegular(dir, name)
	if err != nil {
		return 0, 0, err
	}
	defer file.Close()
	found, err := scan(file)
	if err != nil {
		return 0, 0, err
	} else if found.whole < info.Size() && !isEnd {
		return 0, 0, errMalformed
	}
	var kept []io.Reader
	var from int64
	keep := func(until int64) {
		kept, after = append(kept, io.NewSectionReader(file, from, until-from)), after+until-from
	}
	for _, torn := range found.unfinished {
		keep(torn.start)
		from = torn.end
		if !unmarked {
			continue
		}
		var isSure bool
		if from, isSure = found.nextBoot(torn); !isSure {
			aside := fmt.Sprintf(".torn-%s-%d", path.Base(name), torn.start)
			if err := replace(dir, aside, info, io.NewSectionReader(file, torn.start, from-torn.start)); err != nil {
				return 0, 0, err
			}
		}
	}
	if from < found.whole {
		keep(found.whole)
	}
	switch {
	case after == info.Size():
	case len(kept) > 1:
		err = replace(dir, name, info, io.MultiReader(kept...))
	default:
		err = errors.Join(file.Truncate(after), file.Sync())
	}
	return info.Size(), after, err
}

// replace writes a file in one step, with the owner of another.
func replace(dir *os.Root, name string, like fs.FileInfo, content io.Reader) error {
	if err := dir.RemoveAll(draft); err != nil {
		return err
	}
	file, err := dir.OpenFile(draft, os.O_WRONLY|os.O_CREATE|os.O_EXCL, like.Mode().Perm())
	if err != nil {
		return err
	}
	_, err = io.Copy(file, content)
	owner := like.Sys().(*syscall.Stat_t)
	if err := errors.Join(err, file.Chown(int(owner.Uid), int(owner.Gid)), file.Sync(), file.Close()); err != nil {
		return errors.Join(err, dir.Remove(draft))
	}
	return dir.Rename(draft, name) // which a volume commits, as the file was synced
}
