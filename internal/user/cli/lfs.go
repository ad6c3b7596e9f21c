package cli

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"

	"tidewell/internal/stack/bundle"
)

const leastPointerBytes, mostPointerBytes = 120, 150

var lfsPointer = regexp.MustCompile(`^version https://git-lfs\.github\.com/spec/v1\s+oid sha256:[0-9a-f]{64}\s+size \d+\s*$`)

// checkNoPointers refuses a checkout in which Git LFS has not put the files' content.
func checkNoPointers(folder string, exclude []string) error {
	uploaded, err := bundle.Without(bundle.DirFS(folder), exclude)
	if err != nil {
		return err
	}
	return fs.WalkDir(uploaded, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() { // the upload meets the same error
			return nil
		} else if info, err := entry.Info(); err != nil || info.Size() < leastPointerBytes || info.Size() > mostPointerBytes {
			return nil
		}
		if content, _ := fs.ReadFile(uploaded, name); lfsPointer.Match(content) && usesLFS(behindLinks(filepath.Join(folder, name))) {
			return fmt.Errorf("%s is only a pointer of Git LFS: run `git lfs install`, and in a clone `git lfs pull`, or leave such files out with --exclude", name)
		}
		return nil
	})
}

// usesLFS reports whether the attributes of a folder above the file name that filter.
func usesLFS(file string) bool {
	dir := filepath.Dir(file)
	attributes, _ := os.ReadFile(filepath.Join(dir, ".gitattributes"))
	return bytes.Contains(attributes, []byte("filter=lfs")) || dir != file && usesLFS(dir)
}
