package sandbox

import (
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"tidewell/internal/damage"
	"tidewell/internal/engine/stub"
)

const (
	optDir      = "/opt"
	maxLinkHops = 40 // as in Linux
)

var binDirs = []string{"/usr/bin", "/usr/sbin", "/usr/local/bin", "/usr/local/sbin"}

// findInOpt returns what cells are to see of /opt: the folders of runtimes and those among shared, and the links that lead to either.
func findInOpt(shared []string) (dirs []string, links map[string]string, _ error) {
	dirs, programs, err := runtimesIn(optDir, binDirs...)
	dirs = append(dirs, slices.DeleteFunc(realPaths(shared), isOutsideOpt)...)
	return dirs, linksOn(append(programs, shared...)), err
}

func isOutsideOpt(path string) bool { return !within(path, optDir) }

// hasOwnOpt reports whether the template's /opt is put together from parts, in a mount that can be exchanged in one step.
func hasOwnOpt(shared []string, links map[string]string) bool {
	return links[optDir] == "" && !slices.Contains(shared, optDir)
}

// stampFolders returns when each folder last changed in which a link to /opt is, or is likely to appear.
func stampFolders(links map[string]string) map[string]unix.Timespec {
	folders := append([]string{optDir, "/etc/alternatives"}, binDirs...)
	for link := range links {
		folders = append(folders, filepath.Dir(link))
	}
	stamps := map[string]unix.Timespec{}
	for _, folder := range folders {
		if _, has := stamps[folder]; !has {
			var stat unix.Stat_t
			_ = unix.Stat(folder, &stat) // zero while it is missing
			stamps[folder] = stat.Ctim
		}
	}
	return stamps
}

// followOpt gives the template a new /opt if the links differ or lead to a new folder.
// A folder stays for as long as it exists, since apps may still run from it.
func (f *Factory) followOpt(maxAge time.Duration) {
	s := &f.shared
	s.mu.RLock()
	known, before := s.links, s.stamps
	s.mu.RUnlock()
	stamps := stampFolders(known)
	if !s.ownOpt || maps.Equal(stamps, before) && time.Since(time.Unix(0, s.looked.Load())) < maxAge {
		return
	}
	s.looked.Store(time.Now().UnixNano())
	found, links, err := findInOpt(f.opts.SharedDirs)
	if err != nil { // the next look tries again
		return
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	s.stamps = stamps
	ever := slices.Compact(slices.Sorted(slices.Values(append(found, *s.ever.Load()...))))
	dirs := slices.DeleteFunc(slices.Clone(ever), func(dir string) bool {
		target, _ := filepath.EvalSymlinks(dir)
		return isOutsideOpt(dir) || target != dir
	})
	isNew := func(dir string) bool {
		return !slices.ContainsFunc(s.mounts, func(at string) bool { return at != optDir && within(dir, at) })
	}
	if !hasOwnOpt(dirs, links) || !slices.ContainsFunc(dirs, isNew) && maps.Equal(repeated(links, dirs), repeated(s.links, dirs)) {
		s.links = links
		return
	}
	if err := stub.OnOwnThread(func() error { return f.exchangeOpt(dirs, links) }); err != nil {
		s.stamps = nil // to try again
		f.opts.Logger.Warn("apps miss a change in /opt", "error", err)
		return
	}
	s.ever.Store(&ever)
	s.links = links
	s.opts.Add(1)
	s.changes.Add(1)
}

// repeated returns the links in /opt that no shown folder holds.
func repeated(links map[string]string, shown []string) map[string]string {
	links = maps.Clone(links)
	maps.DeleteFunc(links, func(link, _ string) bool { return isOutsideOpt(link) || within(link, shown...) })
	return links
}

// exchangeOpt needs a thread of its own, and shared.mu.
func (f *Factory) exchangeOpt(dirs []string, links map[string]string) error {
	r := stageRoot()
	r.showShared(dirs, f.opts.HiddenDirs, links)
	r.do("exchange "+optDir, func() error { return f.mountAnew(r.dir+optDir, optDir) })
	r.do("list mounts", func() error {
		mounts, err := listMounts()
		if err == nil {
			f.shared.mounts = mounts
		}
		return err
	})
	return r.err
}

// runtimesIn returns the folders of opt that hold a program which is installed by a link in one of binDirs,
// and the links that lead into /opt or through it.
func runtimesIn(opt string, binDirs ...string) (dirs, links []string, _ error) {
	for _, bin := range binDirs {
		programs, err := os.ReadDir(bin)
		if damage.IsShortage(err) {
			return nil, nil, err
		}
		for _, program := range programs {
			if program.Type() != fs.ModeSymlink {
				continue
			}
			link := filepath.Join(bin, program.Name())
			target, _ := filepath.EvalSymlinks(link)
			if name, isInOpt := strings.CutPrefix(target, opt+"/"); isInOpt {
				name, _, _ = strings.Cut(name, "/")
				dirs, links = append(dirs, filepath.Join(opt, name)), append(links, link)
			} else if len(repeated(linksOn([]string{link}), nil)) > 0 {
				links = append(links, link)
			}
		}
	}
	return dirs, links, nil
}

// linksOn returns the target of each link that Linux follows on the way to the absolute paths, and "" for each folder that a target enters only to leave it.
func linksOn(paths []string) map[string]string {
	targets := map[string]string{}
	for _, path := range paths {
		at, ahead := "/", strings.Split(path, "/")
		for hops := 0; len(ahead) > 0 && hops < maxLinkHops; {
			if ahead[0] == ".." && at != "/" && !slices.ContainsFunc(slices.Collect(maps.Keys(targets)), func(link string) bool { return within(link, at) }) {
				targets[at] = ""
			}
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
