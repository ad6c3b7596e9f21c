package sandbox

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/stub"
)

// regainLimit is how long the numbers may hold up a node's start.
const regainLimit = 10 * time.Second

// noted is an overlay on the shelf, as a stack's file in Options.NumbersDir lists it.
type noted struct {
	Dir       string `json:"dir"`
	Device    uint64 `json:"device"`
	IsRelease bool   `json:"is_release,omitempty"`
	stack     string
}

// note does not sync: a lost file costs only the numbers.
func (s *shelf) note(stack string, all []shelved) error {
	if s.numbersDir == "" {
		return nil
	}
	path := filepath.Join(s.numbersDir, stack)
	if len(all) == 0 {
		return os.RemoveAll(path)
	}
	var list []noted
	for _, held := range all {
		list = append(list, noted{Dir: held.dir, Device: held.device, IsRelease: held.isRelease})
	}
	text, err := json.Marshal(list)
	return cmp.Or(err, os.WriteFile(path, text, 0o600))
}

func readNoted(dir string) (all []noted, _ error) {
	files, err := os.ReadDir(dir)
	for _, file := range files {
		var list []noted
		if text, err := os.ReadFile(filepath.Join(dir, file.Name())); err == nil && json.Unmarshal(text, &list) == nil {
			for _, n := range list {
				n.stack = file.Name()
				all = append(all, n)
			}
		}
	}
	slices.SortFunc(all, func(a, b noted) int { return cmp.Compare(unix.Minor(a.Device), unix.Minor(b.Device)) })
	return all, err
}

// announce holds a shared lock that all nodes of a machine take, and that no tenant can reach. Only a node that is alone
// regains numbers: the others would take them, and their wakes would wait for its thousands of mounts.
func announce() (presence *os.File, isAlone bool) {
	presence, err := openHandle("/usr", unix.O_RDONLY)
	if err != nil {
		return nil, false
	}
	isAlone = unix.Flock(int(presence.Fd()), unix.LOCK_EX|unix.LOCK_NB) == nil
	_ = unix.Flock(int(presence.Fd()), unix.LOCK_SH|unix.LOCK_NB) // at worst another node takes itself to be alone
	return presence, isAlone
}

// regainNumbers fills the shelf as the node's last run left it. A mount gets the lowest free number. So it takes all
// up to the highest that it wants, and lets each of those go just before it makes that overlay. It reports how many it missed.
func (f *Factory) regainNumbers() (missed int, _ error) {
	wanted, err := readNoted(f.opts.NumbersDir)
	if len(wanted) == 0 {
		return 0, err
	}
	deadline := time.Now().Add(regainLimit)
	missed = len(wanted)
	// Mounts in the thread's own namespace are freed in one go when it ends.
	err = stub.OnOwnThread(func() error {
		r := stageRoot()
		places := map[uint64]string{}
		for last := uint32(0); r.err == nil && last < unix.Minor(wanted[len(wanted)-1].Device) && time.Now().Before(deadline); {
			var got unix.Stat_t
			at := fmt.Sprint("/", len(places))
			r.mkdir(at)
			r.tmpfs(at, 0, "")
			r.do("look at "+at, func() error { return unix.Stat(r.dir+at, &got) })
			places[got.Dev], last = r.dir+at, unix.Minor(got.Dev)
		}
		for _, n := range wanted {
			if at := places[n.Device]; at != "" && time.Now().Before(deadline) {
				delete(places, n.Device) // an old file may name it too
				r.do("free a number", func() error { return unix.Unmount(at, 0) })
				r.do("mount "+n.Dir, func() error {
					regained, err := f.regain(n)
					if regained {
						missed--
					}
					return err
				})
			}
		}
		return r.err
	})
	return missed, err
}

// regain makes an overlay whose number is free. One that gets a lower number stays meanwhile, and so fills it.
func (f *Factory) regain(n noted) (regained bool, _ error) {
	const tries = 64
	err := stub.OnOwnThread(func() error {
		empty := f.opts.EmptyDir
		if !n.IsRelease {
			if err := enter(f.template, unix.CLONE_NEWNS); err != nil {
				return err
			}
			empty = TempDir
		}
		for range tries {
			o, err := newOverlay(n.Dir, empty, readOnly)
			if err != nil { // the folder is no longer there
				return nil
			}
			defer o.close()
			if unix.Minor(o.device) > unix.Minor(n.Device) { // another program of the machine's was faster
				return nil
			} else if regained = o.device == n.Device; regained {
				held, err := f.shelf.put(o, o.mount, n.IsRelease)
				if err == nil {
					f.shelf.byStack[n.stack] = append(f.shelf.byStack[n.stack], held)
				}
				return err
			}
		}
		return nil
	})
	return regained && err == nil, err
}
