package furnish

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"syscall"

	"tidewell/internal/app"
)

// follower keeps a persisted folder equal to the release's until the app writes anywhere in it. From then on it changes no file there.
type follower struct {
	Job
	files, data *os.Root
	notices     io.Writer
	movesFiles  bool // into or out of a persisted folder
	record
}

func placeOf(folder string) string { return onVolume(app.PersistedAt(folder)) }

func (j Job) follow(files, data *os.Root, notices io.Writer) (err error) {
	for _, folder := range append(slices.Clone(j.Persist), "") {
		if err := data.MkdirAll(placeOf(folder), 0o755); err != nil {
			return err
		}
	}
	if j.Standing == Other {
		return nil
	}
	f, source := &follower{Job: j, files: files, data: data, notices: notices}, fmt.Sprintf("%s %q", j.Bundle, j.Persist)
	if f.record, err = readRecord(data); err != nil {
		return err
	}
	if j.Standing == Failed {
		return f.endSwaps(f.undo)
	}
	f.movesFiles = len(f.Swaps) > 0
	defer func() {
		if j.Standing == Current && errors.Is(err, syscall.ENOSPC) && !f.movesFiles {
			err = nil // only notes and copies are left for a later start, and it takes a command to make room
		}
	}()
	if f.Merged != source {
		if err := f.endSwaps(f.undoUnlessWritten); err != nil {
			return err
		}
		var lackOfRoom error
		for _, folder := range j.Persist {
			if err := f.followIn(folder); errors.Is(err, syscall.ENOSPC) && !f.movesFiles {
				lackOfRoom = err
			} else if err != nil {
				return err
			}
		}
		if lackOfRoom != nil {
			return lackOfRoom
		}
		f.Merged = source
		if err := f.save(); err != nil {
			return err
		}
	}
	if j.Standing == OnTrial {
		return nil
	}
	return f.endSwaps(f.settle)
}

// cut lets tests end the work as a crash would.
var cut = func() {}

func (f *follower) save() error {
	cut()
	defer cut()
	return f.write(f.data)
}

func (f *follower) followIn(folder string) error {
	shipped := tree{}
	err := f.eachShipped(folder, func(from, below string, info fs.FileInfo) (err error) {
		shipped[keyOf(folder+below)], err = itemOf(f.files, from, info)
		return err
	})
	if err := cmp.Or(err, f.data.MkdirAll(placeOf(folder), 0o755)); err != nil {
		return err
	}
	present, isWritten, err := f.inspect(folder)
	switch {
	case err != nil:
		return err
	case isWritten:
		if !app.Within(folder, f.Owned...) {
			f.Owned = append(f.Owned, folder)
		}
		f.Stock.replace(folder, nil)
		if folder == app.DataDir {
			err = f.makeVolumes(shipped)
		}
		return cmp.Or(err, f.putAside(folder, shipped))
	case len(shipped.files()) == 0, maps.EqualFunc(shipped.files(), present.files(), item.looksLike):
		// A release with no file there leaves what an earlier one brought along, such as old uploads.
		return f.makeFolders(folder)
	case f.Unchecked:
		return ErrUnchecked
	case !f.Alone:
		return ErrNotAlone
	}
	return f.swapIn(folder, shipped)
}

// eachShipped visits what the release has in a folder, but for the files by which git keeps an empty one.
func (f *follower) eachShipped(folder string, visit func(from, below string, info fs.FileInfo) error) error {
	return f.eachIn(f.files, folder, func(from, below string, info fs.FileInfo) error { return visit(from, below, f.asShown(from, info)) })
}

func (f *follower) eachIn(files *os.Root, folder string, visit func(from, below string, info fs.FileInfo) error) error {
	top := app.InBundle(folder, f.OwnRoot)
	return walk(files, top, "", func(below string, info fs.FileInfo) error {
		if name := info.Name(); !info.IsDir() && (name == ".gitignore" || info.Size() == 0 && (name == ".keep" || name == ".gitkeep")) {
			return nil
		}
		return visit(top+below, below, info)
	})
}

// makeFolders adds the release's empty folders.
func (f *follower) makeFolders(folder string) error {
	return f.eachShipped(folder, func(_, below string, info fs.FileInfo) error {
		if !info.IsDir() {
			return nil
		}
		return makeFolderIfFree(f.data, placeOf(folder)+below)
	})
}

// makeVolumes adds the folders in an image's /data that are Volumes or hold no file, as most VOLUMEs do, unless the app lacks the one above.
func (f *follower) makeVolumes(shipped tree) error {
	holdsFile := map[string]bool{}
	for key := range shipped.files() {
		for dir := path.Dir(pathOf(key)); !holdsFile[dir]; dir = path.Dir(dir) {
			holdsFile[dir] = true
		}
	}
	maps.DeleteFunc(holdsFile, func(dir string, _ bool) bool {
		return slices.ContainsFunc(f.Volumes, func(volume string) bool { return app.Within(volume, dir) })
	})
	isThere := map[string]bool{app.DataDir: true}
	return f.eachShipped(app.DataDir, func(_, below string, info fs.FileInfo) (err error) {
		name := app.DataDir + below
		if !info.IsDir() || !isThere[path.Dir(name)] {
			return nil
		} else if !holdsFile[name] {
			err = makeFolderIfFree(f.data, onVolume(name))
		}
		found, _ := f.data.Lstat(onVolume(name))
		isThere[name] = found != nil && found.IsDir()
		return err
	})
}

var errWritten = errors.New("the app has written there")

// inspect reports whether the app has added, changed or removed any file in a folder. If not, it returns what is there.
func (f *follower) inspect(folder string) (present tree, isWritten bool, _ error) {
	if app.Overlaps(folder, f.Owned) {
		return nil, true, nil
	}
	present, stock := tree{}, f.Stock.within(folder)
	err := walk(f.data, placeOf(folder), "", func(below string, info fs.FileInfo) (err error) {
		name := folder + below
		was, isKnown := stock[keyOf(name)]
		if len(stock) == 0 && !f.Preceded[digestOf(name)] { // format 5 kept no stock
			was.version, isKnown = f.Brought[digestOf(name)]
		}
		if !info.IsDir() && (!isKnown || !was.mayBe(info)) {
			return errWritten
		}
		is, err := itemOf(f.data, placeOf(folder)+below, info)
		if present[keyOf(name)] = is; err == nil && !info.IsDir() && is.version != was.version {
			return errWritten
		}
		return err
	})
	if err == nil && len(stock) == 0 {
		stock, err = present, f.adopt(folder, present)
	}
	if errors.Is(err, errWritten) || isAppsDoing(err) {
		return nil, true, nil
	}
	return present, !maps.Equal(present.files(), stock.files()), err
}

func isAppsDoing(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.ENOTDIR)
}

// adopt makes a stock of files that format 5 has brought. It fails with errWritten if the app has removed one of the live release's,
// or if that lacks one of them: those were brought along for good.
func (f *follower) adopt(folder string, present tree) error {
	unmatched := present.files()
	files := cmp.Or(f.liveFiles, f.files)
	if info, err := files.Stat(app.InBundle(folder, f.OwnRoot)); err != nil || !info.IsDir() {
		files = f.files
	}
	err := f.eachIn(files, folder, func(_, below string, info fs.FileInfo) error {
		_, wasBrought := f.Brought[digestOf(folder+below)]
		if _, isThere := present[keyOf(folder+below)]; wasBrought && !isThere {
			return errWritten
		}
		delete(unmatched, keyOf(folder+below))
		return nil
	})
	if err != nil || len(unmatched) > 0 {
		return cmp.Or(err, errWritten)
	}
	f.Stock.replace(folder, present.files())
	return nil
}

// putAside copies the release's new and changed files to asideDir, unless the app has the same.
func (f *follower) putAside(folder string, shipped tree) error {
	var names []string
	var copies []func() error
	var bytes int64
	err := f.eachShipped(folder, func(from, below string, info fs.FileInfo) error {
		if info.IsDir() {
			return nil
		}
		name := folder + below
		last, next, aside := f.Brought[digestOf(name)], shipped[keyOf(name)].version, onVolume(asideDir)+name
		f.Brought[digestOf(name)] = next
		isAside := f.holds(aside, next)
		if next == last && !isAside || f.holds(placeOf(folder)+below, next) {
			return nil
		}
		if names = append(names, name); !isAside {
			bytes += info.Size() + blockBytes
			copies = append(copies, func() error { return cmp.Or(clearWay(f.data, aside), copyFile(f.data, aside, f.files, from, info)) })
		}
		return nil
	})
	if err == nil && bytes > 0 && f.Unchecked {
		return ErrUnchecked
	} else if err == nil && bytes > 0 {
		err = needRoom(f.data, bytes, folder)
	}
	for i := 0; i < len(copies) && err == nil; i++ {
		err = copies[i]()
	}
	if err == nil && len(names) > 0 {
		fmt.Fprintf(f.notices, "The app has written in %s, so no release changes it. Putting %s of the release's in %s.\n", folder, some(names), asideDir)
	}
	return err
}

// holds is false unless the file can be shown to have that version.
func (f *follower) holds(name string, v version) bool {
	info, err := f.data.Lstat(name)
	if err != nil || !v.mayBe(info) {
		return false
	}
	it, err := itemOf(f.data, name, info)
	return err == nil && it.version == v
}

func some(names []string) string {
	const most = 10
	slices.Sort(names)
	if len(names) > most {
		return fmt.Sprintf("%q and %d more files", names[:most], len(names)-most)
	}
	return fmt.Sprintf("%q", names)
}
