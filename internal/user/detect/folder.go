package detect

import (
	"cmp"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"tidewell/internal/app/procfile"
	"tidewell/internal/stack/bundle"
)

// folder reads a project's files. One that is missing reads as empty. It keeps the first error of a file that decides the plan.
type folder struct {
	fs.FS
	dir string
	err error

	exclude []string
}

func (f *folder) uploaded() *folder {
	files, _ := bundle.Without(f.FS, f.exclude) // the upload meets the same error
	return &folder{FS: files, dir: f.dir}
}

func (f *folder) fail(name string, err error) {
	if err != nil {
		f.err = cmp.Or(f.err, fmt.Errorf("%s: %w", filepath.Join(f.dir, name), err))
	}
}

// first returns the first of the names that exists, or "".
func (f *folder) first(names ...string) string {
	for _, name := range names {
		if _, err := fs.Stat(f.FS, name); err == nil {
			return name
		}
	}
	return ""
}

func (f *folder) glob(patterns ...string) (names []string) {
	for _, pattern := range patterns {
		found, _ := fs.Glob(f.FS, pattern) // fails only for a bad pattern
		names = append(names, found...)
	}
	return names
}

func (f *folder) head(name string, bytes int64) []byte {
	if info, err := fs.Stat(f.FS, name); err != nil || !info.Mode().IsRegular() {
		return nil
	}
	file, err := f.Open(name)
	if err != nil {
		return nil
	}
	defer file.Close()
	data, _ := io.ReadAll(io.LimitReader(file, bytes))
	return data
}

// text reads a file of settings, however Windows has saved it.
func (f *folder) text(name string) string {
	text, err := procfile.Decode(f.head(name, procfile.MaxFileBytes+1))
	f.fail(name, err)
	return text
}

// scan is text for files that are only searched, such as source and lock files, which may be long or in any encoding.
func (f *folder) scan(names ...string) string {
	var all strings.Builder
	for _, name := range names {
		data := f.head(name, procfile.MaxFileBytes)
		text, _ := procfile.Decode(data)
		all.WriteString(cmp.Or(text, string(data)) + "\n")
	}
	return all.String()
}

func (f *folder) toml(name string, into any) {
	f.fail(name, toml.Unmarshal([]byte(f.text(name)), into))
}

// find returns the first group of the pattern's first match, or "".
func find(pattern, text string) string {
	if match := regexp.MustCompile(pattern).FindStringSubmatch(text); match != nil {
		return match[1]
	}
	return ""
}

func matches(pattern, text string) bool { return regexp.MustCompile(pattern).MatchString(text) }

// Quoted returns text as one word for the shell.
func Quoted(text string) string {
	if matches(`^[\w./:@=+-]+$`, text) {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}
