package build

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"

	"tidewell/internal/app"
	"tidewell/internal/damage"
	"tidewell/internal/stack/bundle"
	"tidewell/internal/store/confined"
)

// maxLinkedEntries bounds what links may add to a site, since a few can stand for any number.
const maxLinkedEntries = 100_000

// linker puts into a site what its links lead to in the rest of the app's folder. No step runs meanwhile.
type linker struct {
	root    *os.Root
	notices io.Writer
	added   int
}

// bringLinked makes a site's folder whole by itself, and names the links that it must leave out.
func bringLinked(ctx context.Context, root *os.Root, folder string, notices io.Writer) (*os.Root, error) {
	l := &linker{root: root, notices: notices}
	folder, err := l.resolve(folder)
	if err != nil {
		return nil, err
	}
	site, err := root.OpenRoot(folder)
	if err != nil {
		return nil, err
	}
	err = fs.WalkDir(confined.FS(site), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.Type() != fs.ModeSymlink || app.IsHiddenInSite(name) {
			return err
		} else if _, err := site.Stat(name); err == nil {
			return nil
		}
		return l.bring(ctx, path.Join(folder, name), path.Join(folder, name), nil)
	})
	if err != nil {
		return nil, errors.Join(fmt.Errorf("follow the site's links: %w", err), site.Close())
	}
	return site, nil
}

func (l *linker) resolve(name string) (string, error) {
	if _, err := l.root.Stat(name); err != nil { // which shows that it stays within
		return "", err
	}
	top, topErr := filepath.EvalSymlinks(l.root.Name())
	target, err := filepath.EvalSymlinks(filepath.Join(top, name))
	if err := errors.Join(topErr, err); err != nil {
		return "", err
	}
	return filepath.Rel(top, target)
}

// bring puts at to what is behind from. Copying has the folders that it is in the middle of.
func (l *linker) bring(ctx context.Context, to, from string, copying []string) error {
	source, err := l.resolve(from)
	if l.added++; l.added > maxLinkedEntries {
		return fmt.Errorf("they stand for over %d files", maxLinkedEntries)
	} else if damage.Unsure(err) {
		return err
	} else if err := errors.Join(ctx.Err(), bundle.CheckPath(to)); err != nil {
		return err
	}
	if err != nil || app.IsHiddenInSite(source) || source == "." || app.Within(to, source) || slices.Contains(copying, source) {
		fmt.Fprintf(l.notices, "Leaving out the link %q: it leads to nothing that was uploaded, to a hidden file, or in a circle.\n", to)
		return nil
	}
	if err := l.root.RemoveAll(to); err != nil {
		return err
	} else if !isFolder(l.root.Lstat(source)) {
		return l.root.Link(source, to)
	}
	entries, err := fs.ReadDir(confined.FS(l.root), source)
	err = errors.Join(err, l.root.Mkdir(to, 0o755))
	for _, entry := range entries {
		if err == nil && !app.IsHiddenInSite(entry.Name()) {
			err = l.bring(ctx, path.Join(to, entry.Name()), path.Join(source, entry.Name()), append(copying, source))
		}
	}
	return err
}
