package sandbox

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

const (
	optDir      = "/opt"
	maxLinkHops = 40 // as in Linux
)

// runtimesIn returns the folders of opt that hold a program which is installed by a link in one of binDirs, and those links.
func runtimesIn(opt string, binDirs ...string) (dirs, links []string) {
	for _, bin := range binDirs {
		programs, _ := os.ReadDir(bin)
		for _, program := range programs {
			if program.Type() != fs.ModeSymlink {
				continue
			}
			link := filepath.Join(bin, program.Name())
			target, _ := filepath.EvalSymlinks(link)
			if name, isInOpt := strings.CutPrefix(target, opt+"/"); isInOpt {
				name, _, _ = strings.Cut(name, "/")
				dirs, links = append(dirs, filepath.Join(opt, name)), append(links, link)
			}
		}
	}
	return dirs, links
}

// linksOn returns the target of each link that Linux follows on the way to the absolute paths.
func linksOn(paths []string) map[string]string {
	targets := map[string]string{}
	for _, path := range paths {
		at, ahead := "/", strings.Split(path, "/")
		for hops := 0; len(ahead) > 0 && hops < maxLinkHops; {
			at, ahead = filepath.Join(at, ahead[0]), ahead[1:]
			target, err := os.Readlink(at)
			if err != nil {
				continue
			}
			hops++
			targets[at], ahead = target, append(strings.Split(target, "/"), ahead...)
			if at = filepath.Dir(at); filepath.IsAbs(target) {
				at = "/"
			}
		}
	}
	return targets
}
