package host

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"

	"tidewell/internal/app"
	"tidewell/internal/host/sandbox"
)

// seedTmp gives a program that is about to start its own copy of its image's /tmp.
func (p *process) seedTmp() error {
	if !p.seedsTmp {
		return nil
	}
	image, err := os.OpenRoot(p.imageRoot)
	if err != nil {
		return err
	}
	defer image.Close()
	seed, err := image.OpenRoot("tmp")
	if err != nil {
		return err
	}
	defer seed.Close()
	scratch, err := p.cell.OpenDir(sandbox.TempDir)
	if err != nil {
		return err
	}
	defer scratch.Close()
	if err := copySeed(scratch, seed, p.in.uid, p.folders.Persist...); err != nil {
		return fmt.Errorf("copy the image's /tmp: %w", err)
	}
	return nil
}

// copySeed cannot use fs.WalkDir, which refuses names that are not UTF-8.
func copySeed(to, from *os.Root, uid int, persisted ...string) error {
	var size app.SeedSize
	for folders := []string{"."}; len(folders) > 0; folders = folders[1:] {
		folder, err := from.Open(folders[0])
		if err != nil {
			return err
		}
		entries, err := folder.Readdir(0)
		if err := errors.Join(err, folder.Close()); err != nil {
			return err
		}
		for _, info := range entries {
			if size.Add(info); size.Check() != nil {
				return size.Check()
			}
			name := folders[0] + "/" + info.Name()
			if full := path.Join(sandbox.TempDir, name); app.Overlaps(full, persisted) { // which is there already
				if info.IsDir() && !app.Within(full, persisted...) {
					folders = append(folders, name)
				}
			} else if err := cmp.Or(copyEntry(to, from, name, info), to.Lchown(name, uid, uid)); err != nil {
				return err
			} else if info.IsDir() {
				folders = append(folders, name)
			}
		}
	}
	return nil
}

func copyEntry(to, from *os.Root, name string, info fs.FileInfo) error {
	switch info.Mode().Type() {
	case fs.ModeDir:
		return to.Mkdir(name, info.Mode().Perm())
	case fs.ModeSymlink:
		target, err := from.Readlink(name)
		if err != nil {
			return err
		}
		return to.Symlink(target, name)
	}
	content, err := from.ReadFile(name)
	if err != nil {
		return err
	}
	return errors.Join(to.WriteFile(name, content, info.Mode().Perm()), to.Chtimes(name, info.ModTime(), info.ModTime()))
}
