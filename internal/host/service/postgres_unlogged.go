package service

import (
	"io/fs"
	"os"
)

// HasUnloggedTables reports whether a database's volume has a table that only a clean stop keeps through a boot. Each has an empty twin to begin from.
func HasUnloggedTables(volumeDir string) bool {
	root, err := os.OpenRoot(volumeDir)
	if err != nil {
		return true
	}
	defer root.Close()
	twins, _ := fs.Glob(root.FS(), "*/base/*/*_init") // the pattern is sound
	return len(twins) > 0
}
