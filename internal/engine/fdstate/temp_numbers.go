package fdstate

import (
	"cmp"
	"fmt"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
)

// A wake's new tmpfs may get the device number of an earlier one, so no inode number that the program knows may
// pass to another file. A tmpfs counts its files from 1. So a wake makes them in their old order, and uses up the numbers between.
// A deleted file comes back elsewhere in any case. If its number is high, later wakes shun its device instead.
// See journal/bugs/fixed/tmp-library-swapped.md.
const (
	maxHeldInode   = 1 << 15 // of a named file that is open or mapped; it bounds the wake's work
	maxUnheldInode = 1 << 10 // a later file that nothing holds gets a new number
	maxShunned     = 256     // devices, each of which a sandbox may have to step over
)

// tempFolderOf returns the one of tempFolders that has the path.
func tempFolderOf(name []byte) string {
	for _, folder := range tempFolders {
		if strings.HasPrefix(string(name), folder+"/") {
			return folder
		}
	}
	return ""
}

func (s *State) reserveInode(folder string, inode uint64) {
	s.LastInodes[folder] = max(s.LastInodes[folder], inode)
}

// noteInode records the number of the entry that is about to be added.
func (s *State) noteInode(e tempEntry, inode uint64) {
	s.TempInodes = append(s.TempInodes, inode)
	if inode <= maxUnheldInode && e.Mode&unix.S_IFMT != unix.S_IFSOCK { // bind makes a socket's file anew
		s.reserveInode(tempFolderOf(e.Path), inode)
	}
}

// reserveHeldInodes covers the temporary files that are open or mapped, deleted ones too.
func (c *capturer) reserveHeldInodes() error {
	var files []fileID
	for _, h := range c.holders {
		if mount := c.mounts[h.info.Int("mnt_id")]; mount != nil {
			files = append(files, fileID{proc.Device(mount), h.info.Number("ino", 10)})
		}
	}
	for _, p := range c.tree.Procs {
		for _, m := range slices.Concat(p.Maps, p.Named) {
			files = append(files, fileID{m.Dev, m.Inode})
		}
	}
	folders := c.tempDevices()
	c.keepEarlierNumbers(folders)
	for _, f := range files {
		switch folder, isTemp := folders[f.dev]; {
		case !isTemp:
		case f.inode > maxUnheldInode && c.tempPaths[f] == "":
			if !slices.Contains(c.state.ShunnedDevices, f.dev) {
				c.state.ShunnedDevices = append(c.state.ShunnedDevices, f.dev)
			}
		case f.inode > maxHeldInode:
			return unsupported("an open or mapped file of %s with over %d files before it", folder, maxHeldInode)
		default:
			c.state.reserveInode(folder, f.inode)
		}
	}
	if len(c.state.ShunnedDevices) > maxShunned {
		return unsupported("deleted temporary files that were held through over %d sleeps", maxShunned)
	}
	return nil
}

// keepEarlierNumbers covers the deleted files that an earlier wake may have brought back elsewhere.
func (c *capturer) keepEarlierNumbers(folders map[uint64]string) {
	for id := range c.objects {
		if c.tree.Earlier != nil && folders[id.dev] == "" {
			c.state.ShunnedDevices = slices.Clone(c.tree.Earlier.ShunnedDevices)
			for folder, last := range c.tree.Earlier.LastInodes {
				c.state.reserveInode(folder, last)
			}
			return
		}
	}
}

// usedInodes returns how many numbers the sandbox itself has taken, by folder.
func (s *State) usedInodes(initPID int) (map[string]uint64, error) {
	used := map[string]uint64{}
	for folder := range s.LastInodes {
		var st unix.Statfs_t
		if err := unix.Statfs(proc.Path(initPID, "root")+folder, &st); err != nil {
			return nil, fmt.Errorf("count the files of %s: %w", folder, err)
		}
		used[folder] = st.Files - st.Ffree
	}
	return used, nil
}

// makeTemp recreates every entry but second names, and the sockets that are about to be bound.
func (p *Plan) makeTemp(used map[string]uint64) {
	skipTo := func(folder string, inode uint64) {
		for name := cString([]byte(folder)); used[folder] < min(inode, p.state.LastInodes[folder]); used[folder]++ {
			p.shared.expect(p.scratch[0], "use up an inode number", unix.SYS_OPEN, name, unix.O_TMPFILE|unix.O_WRONLY, 0)
			p.shared.close(p.scratch[0])
		}
	}
	order, missing := p.state.tempToMake(), map[string]bool{}
	for _, i := range order {
		missing[string(p.state.Temp[i].Path)] = true
	}
	aside := map[int][]byte{} // the entries that are older than their folders
	for _, i := range order {
		e := p.state.Temp[i]
		folder := tempFolderOf(e.Path)
		if missing[path.Dir(string(e.Path))] {
			aside[i] = fmt.Appendf(nil, "%s/.tidewell-%d-%d", folder, p.state.SavedNanos, i)
			e.Path = aside[i]
		}
		delete(missing, string(e.Path))
		if _, numbered := used[folder]; numbered {
			skipTo(folder, p.state.TempInodes[i]-1)
			used[folder]++
		}
		p.makeTempEntry(e)
	}
	for _, folder := range tempFolders {
		skipTo(folder, maxHeldInode)
	}
	for i, e := range p.state.Temp {
		if aside[i] != nil {
			p.shared.call("restore "+string(e.Path), unix.SYS_RENAME, cString(aside[i]), cString(e.Path))
		}
	}
}

// tempToMake returns the indexes of makeTemp's entries, the oldest first.
func (s *State) tempToMake() (order []int) {
	named := s.socketsToBind()
	for i, e := range s.Temp {
		if _, bound := named[string(e.Path)]; !bound && !e.isSecondName() {
			order = append(order, i)
		}
	}
	if len(s.TempInodes) > 0 {
		slices.SortFunc(order, func(a, b int) int { return cmp.Compare(s.TempInodes[a], s.TempInodes[b]) })
	}
	return order
}

func (s *State) validateInodes() error {
	if len(s.TempInodes) != len(s.Temp) && len(s.TempInodes)+len(s.LastInodes) > 0 {
		return fmt.Errorf("%d inode numbers for %d temporary files", len(s.TempInodes), len(s.Temp))
	}
	for folder, last := range s.LastInodes {
		if !slices.Contains(tempFolders, folder) || last > maxHeldInode {
			return fmt.Errorf("bad inode number %d in %q", last, folder)
		}
	}
	return nil
}
