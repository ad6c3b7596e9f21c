package furnish

import (
	"crypto/sha256"
	"encoding/hex"
	"io"
	"io/fs"
	"maps"
	"net/url"
	"os"
	"syscall"

	"tidewell/internal/app"
)

// A version tells one content of a file or link from another.
type version struct {
	Size   int64
	Digest string
}

// item is a file, a link or a folder.
type item struct {
	version
	Mode         fs.FileMode
	ModifiedUnix int64 `json:",omitempty"` // of a file
}

// tree has items by the keyOf their paths in the sandbox.
type tree map[string]item

// keyOf lets a name that is not UTF-8 pass through JSON.
func keyOf(name string) string { return (&url.URL{Path: name}).EscapedPath() }

func pathOf(key string) string {
	name, _ := url.PathUnescape(key) // which keyOf has escaped
	return name
}

func (t tree) without(drop func(key string, it item) bool) tree {
	rest := maps.Clone(t)
	maps.DeleteFunc(rest, drop)
	return rest
}

func (t tree) within(folder string) tree {
	top := keyOf(folder)
	return t.without(func(key string, _ item) bool { return !app.Within(key, top) })
}

func (t tree) files() tree {
	return t.without(func(_ string, it item) bool { return it.Mode.IsDir() })
}

func (t tree) replace(folder string, with tree) {
	for key := range t.within(folder) {
		delete(t, key)
	}
	maps.Copy(t, with)
}

// looksLike leaves out the time, which each fresh clone of a repository changes.
func (it item) looksLike(other item) bool {
	return it.version == other.version && it.Mode == other.Mode
}

func itemOf(root *os.Root, name string, info fs.FileInfo) (item, error) {
	it := item{Mode: info.Mode().Type()}
	if it.Mode == fs.ModeSymlink {
		target, err := root.Readlink(name)
		it.Digest = "link " + digestOf(target)
		return it, err
	} else if !it.Mode.IsRegular() {
		return it, nil
	}
	file, err := root.OpenFile(name, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return it, err
	}
	defer file.Close()
	const executable = 0o100
	hash := sha256.New()
	it.Size, err = io.Copy(hash, file)
	it.Digest, it.Mode, it.ModifiedUnix = hex.EncodeToString(hash.Sum(nil)), info.Mode()&executable, info.ModTime().Unix()
	return it, err
}

// mayBe spares reading a file of another size.
func (v version) mayBe(info fs.FileInfo) bool {
	return !info.Mode().IsRegular() || info.Size() == v.Size
}

func digestOf(text string) string {
	sum := sha256.Sum256([]byte(text))
	return hex.EncodeToString(sum[:16])
}
