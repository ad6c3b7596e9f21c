package cli

import (
	"fmt"
	"io"
	"io/fs"
	"path"
	"regexp"
	"slices"

	"tidewell/internal/app"
	"tidewell/internal/stack/bundle"
)

var sqliteName = regexp.MustCompile(`(?i)\.(sqlite3?|db3?)$`)

// warnOfSQLite names the first file of SQLite's, near the top of an upload, that lies in no writable folder.
func warnOfSQLite(out io.Writer, folder string, exclude, writable []string) {
	const magic, depth = "SQLite format 3\x00", 2
	uploaded, err := bundle.Without(bundle.DirFS(folder), slices.Concat(exclude, []string{"node_modules", "test", "tests", "testdata"}))
	if err != nil {
		return // the upload meets it too
	}
	for pattern := "*"; len(pattern) <= 1+2*depth; pattern += "/*" {
		names, _ := fs.Glob(uploaded, pattern)
		for _, name := range names {
			if !sqliteName.MatchString(name) || app.Within(name, writable...) || !beginsWith(uploaded, name, magic) {
				continue
			}
			cure := "give --persist " + path.Dir(name)
			if path.Dir(name) == "." {
				cure = "move it to a folder such as db, and give --persist db"
			}
			fmt.Fprintf(out, "%s will be read-only. If the app writes to it, %s, or use the PostgreSQL at DATABASE_URL.\n", name, cure)
			return
		}
	}
}

func beginsWith(files fs.FS, name, magic string) bool {
	if info, err := fs.Stat(files, name); err != nil || !info.Mode().IsRegular() {
		return false
	}
	file, err := files.Open(name)
	if err != nil {
		return false
	}
	defer file.Close()
	head := make([]byte, len(magic))
	_, err = io.ReadFull(file, head)
	return err == nil && string(head) == magic
}
