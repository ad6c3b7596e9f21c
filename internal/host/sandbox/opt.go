package sandbox

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// runtimesIn returns the folders of opt that hold a program which is installed by a link in one of binDirs.
func runtimesIn(opt string, binDirs ...string) (dirs []string) {
	for _, bin := range binDirs {
		programs, _ := os.ReadDir(bin)
		for _, program := range programs {
			if program.Type() != fs.ModeSymlink {
				continue
			}
			target, _ := filepath.EvalSymlinks(filepath.Join(bin, program.Name()))
			if name, isInOpt := strings.CutPrefix(target, opt+"/"); isInOpt {
				name, _, _ = strings.Cut(name, "/")
				dirs = append(dirs, filepath.Join(opt, name))
			}
		}
	}
	return dirs
}
