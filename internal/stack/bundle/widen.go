package bundle

import (
	"context"
	"io/fs"
	"maps"
	"path"
	"slices"
	"time"

	"tidewell/internal/store/mask"
)

// WithFolders returns a bundle that is one of this node's with empty folders added. Nothing but a folder may lie on their paths.
// After is as in Tree.
func (s *Store) WithFolders(ctx context.Context, digest string, folders []string, after string, heldBytes int64) (string, error) {
	root, err := s.OpenFiles(digest)
	if err != nil {
		return "", err
	}
	defer root.Close()
	items, err := listTree(ctx, Tree{Root: root})
	if err != nil {
		return "", err
	}
	missing := withParents(folders)
	for i, it := range items {
		if delete(missing, it.name); !it.entry.Type().IsRegular() {
			continue
		}
		info, err := it.entry.Info()
		if err != nil {
			return "", err
		}
		items[i].entry = fs.FileInfoToDirEntry(mask.Dated(info, mask.TimeOf(root.Name(), it.name))) // a pooled file's own time is another app's
	}
	for _, name := range slices.Sorted(maps.Keys(missing)) {
		items = append(items, item{root: root, name: name, entry: fs.FileInfoToDirEntry(emptyFolder(name))})
	}
	return s.receiveItems(ctx, Tree{After: after}, items, heldBytes)
}

func withParents(folders []string) map[string]bool {
	all := map[string]bool{}
	for _, folder := range folders {
		for ; folder != "."; folder = path.Dir(folder) {
			all[folder] = true
		}
	}
	return all
}

// emptyFolder is the fs.FileInfo of a folder that no disk has.
type emptyFolder string

func (f emptyFolder) Name() string     { return path.Base(string(f)) }
func (emptyFolder) Size() int64        { return 0 }
func (emptyFolder) Mode() fs.FileMode  { return fs.ModeDir | 0o755 }
func (emptyFolder) ModTime() time.Time { return time.Unix(0, 0) }
func (emptyFolder) IsDir() bool        { return true }
func (emptyFolder) Sys() any           { return nil }
