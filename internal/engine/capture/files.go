package capture

import (
	"os"
	"slices"
	"strings"

	"tidewell/internal/engine/kept"
	"tidewell/internal/engine/proc"
)

// Keeping lets an image outlive the system's files that it maps. The zero value keeps none.
// A tree that wakes on kept files is as if it had run through the update: what it opens later is new.
type Keeping struct {
	Store *kept.Store
	// Modules, if not nil, are what the main program loads as it runs, and must be of its own build.
	Modules Modules
	// Fetch, if not nil, tries to put in the store those that a restore needs and does not find there.
	Fetch func([]kept.File)
	// OwnRoot says that the tree sees a container image, and none of the system's files.
	OwnRoot bool
}

// Modules keeps the loadable parts of a program.
type Modules interface {
	// Keep stores those of the installed program. It returns zero if it cannot.
	Keep(program string) kept.Digest
	// Show puts kept ones in the place of the installed, in the sandbox that is being restored.
	Show(program string, digest kept.Digest) error
}

func (k Keeping) covers(path string) bool { return k.Store != nil && k.Store.Covers(path) }

func (k Keeping) isFormer(name string) bool { return k.Store != nil && k.Store.IsFormer(name) }

// mainProgram returns the index in Files of what the main process runs.
func (t *tree) mainProgram() (index int, ok bool) {
	at := slices.IndexFunc(t.Processes, func(p *process) bool { return p.PID == t.MainPID && !p.Zombie })
	if at < 0 {
		return 0, false
	}
	return t.Processes[at].Executable, true
}

// keepModules names the main program's modules in the tree. Once it has been replaced, only an earlier image knows them.
func (l *layout) keepModules(t *tree) error {
	index, ok := t.mainProgram()
	if l.keeping.Modules == nil || !ok || !l.keeping.covers(t.Files[index].Path) {
		return nil
	}
	program := t.Files[index]
	if program.installed().IsInstalled() {
		t.Modules = l.keeping.Modules.Keep(program.Path)
		return nil
	}
	earlier, err := l.earlier()
	if err != nil {
		return err
	} else if !l.keeping.Store.Want(earlier.Modules) {
		return unsupported("the program %s, which has been replaced with its modules", program.Path)
	}
	t.Modules = earlier.Modules
	return nil
}

func (f mappedFile) installed() kept.File {
	return kept.File{Path: f.Path, SizeBytes: f.SizeBytes, ModifiedNs: f.ModifiedNs, Digest: f.Digest}
}

// keep has the file behind a link in /proc copied, and records a former one as it was installed.
func (l *layout) keep(file *mappedFile, link string) error {
	if l.keeping.isFormer(file.Path) {
		if !file.installed().MayBeKept() {
			return unsupported("%s, which has been replaced and cannot be kept", file.Path)
		}
		if file.Path = strings.TrimSuffix(file.Path, proc.DeletedSuffix); l.keeping.Store.IsCopy(file.Path) {
			earlier, err := l.earlier()
			if err != nil {
				return err
			}
			at := slices.IndexFunc(earlier.Files, func(f mappedFile) bool { return f.Digest == file.Digest })
			if at < 0 {
				return unsupported("%s, which no image has named", file.Path)
			}
			*file = earlier.Files[at]
		}
		if err := l.keeping.Store.Keep(file.Digest, link)(); err != nil {
			return unsupported("%s, which has been replaced and was not kept: %v", file.Path, err)
		}
	} else if file.installed().MayBeKept() && l.keeping.covers(file.Path) {
		l.keeping.Store.KeepLater(file.installed(), link) // nothing needs the copy yet
	}
	return nil
}

// openCopies are the kept files that stand in for those of a tree, by index.
type openCopies map[int]*os.File

// open takes a copy only for a file that is no longer installed, so that all other trees share one page cache.
func (c openCopies) open(k Keeping, t *tree) error {
	var replaced []int
	for i, file := range t.Files {
		if file.installed().MayBeKept() && k.covers(file.Path) && !file.installed().IsInstalled() {
			replaced = append(replaced, i)
		}
	}
	main, ok := t.mainProgram()
	needsModules := ok && k.Modules != nil && slices.Contains(replaced, main)
	missing := c.add(k.Store, t, replaced)
	if needsModules && t.Modules != (kept.Digest{}) && !k.Store.Want(t.Modules) {
		missing = append(missing, kept.File{Digest: t.Modules})
	}
	if len(missing) > 0 && k.Fetch != nil {
		k.Fetch(missing)
		c.add(k.Store, t, replaced) // checkFiles tells of what is still missing
	}
	if needsModules && c[main] != nil {
		if err := k.Modules.Show(t.Files[main].Path, t.Modules); err != nil {
			return unusable("%s has changed since it was saved, and its modules are gone: %v", t.Files[main].Path, err)
		}
	}
	return nil
}

// add opens the copies of the tree's files with those indexes, and returns the files that have none.
func (c openCopies) add(store *kept.Store, t *tree, indexes []int) (missing []kept.File) {
	for _, i := range indexes {
		if c[i] != nil {
			continue
		} else if opened, err := store.Open(t.Files[i].Digest); err == nil {
			c[i] = opened
		} else {
			missing = append(missing, t.Files[i].installed())
		}
	}
	return missing
}

func (c openCopies) close() {
	for _, file := range c {
		_ = file.Close()
	}
}

// MappedFiles lists the files that an image's metadata names and that could be kept. An archive of modules has no path.
func MappedFiles(metadata []byte) ([]kept.File, error) {
	saved, err := decodeTree(metadata)
	if err != nil {
		return nil, err
	}
	var files []kept.File
	if saved.Modules != (kept.Digest{}) {
		files = append(files, kept.File{Digest: saved.Modules})
	}
	for _, file := range saved.Files {
		if file.installed().MayBeKept() {
			files = append(files, file.installed())
		}
	}
	return files, nil
}
