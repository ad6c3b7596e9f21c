package host

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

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
	if err := copySeed(scratch, seed, p.in.uid); err != nil {
		return fmt.Errorf("copy the image's /tmp: %w", err)
	}
	return nil
}

func copySeed(to, from *os.Root, uid int) error {
	var size app.SeedSize
	return fs.WalkDir(from.FS(), ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || name == "." {
			return err
		}
		info, err := from.Lstat(name)
		if err != nil {
			return err
		}
		if size.Add(info); size.Check() != nil {
			return size.Check()
		}
		if err := copyEntry(to, from, name, info); err != nil {
			return err
		}
		return to.Lchown(name, uid, uid)
	})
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
