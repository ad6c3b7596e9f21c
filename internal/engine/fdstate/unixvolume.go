package fdstate

import (
	"bytes"
	"fmt"
	"os"
	"path"
	"slices"

	"golang.org/x/sys/unix"

	"tidewell/internal/app"
	"tidewell/internal/engine/proc"
)

const unixFileIoctl = 0x89E0 // SIOCUNIXFILE, which opens a socket's file with O_PATH

// findVolumeSockets returns the paths of the sockets' files that are on volumes. That of a deleted one is empty.
func (c *capturer) findVolumeSockets(facts map[int]unixFacts) (map[fileID][]byte, error) {
	volumes := proc.FUSEDevices(c.mounts)
	var files []fileID
	var links []string
	for i, socket := range facts {
		if !volumes[socket.file.dev] || slices.Contains(files, socket.file) {
			continue
		}
		var file int
		if err := c.holders[i].borrow(func(fd int) (err error) {
			file, err = unix.IoctlRetInt(fd, unixFileIoctl)
			return err
		}); err != nil {
			return nil, fmt.Errorf("open the file of a Unix socket: %w", err)
		}
		defer unix.Close(file)
		files, links = append(files, socket.file), append(links, proc.Path(os.Getpid(), fmt.Sprint("fd/", file)))
	}
	paths := map[fileID][]byte{}
	if len(files) == 0 {
		return paths, nil
	}
	reply, err := askHelper(helperRequest{PID: c.anyPID(), UID: c.tree.UID, Sockets: links})
	for i, found := range reply.Paths {
		paths[files[i]] = found
	}
	return paths, err
}

// findSockets returns, for each link to a socket's file, a path at which the tenant can bind. It runs only in the helper.
func findSockets(pid, uid int, links []string) ([][]byte, error) {
	mounts, err := proc.Mounts(pid)
	if err != nil {
		return nil, err
	}
	paths, relinked := make([][]byte, len(links)), map[fileID][]int{}
	stats := make([]unix.Stat_t, len(links))
	for i, link := range links {
		name, err := os.Readlink(link)
		if err != nil {
			return nil, err
		} else if err := unix.Stat(link, &stats[i]); err != nil {
			return nil, fmt.Errorf("stat %s: %w", name, err)
		} else if stats[i].Nlink > 0 {
			paths[i] = []byte(name)
		}
	}
	if err := enterSandbox(pid, uid); err != nil {
		return nil, err
	}
	for i, name := range paths {
		var st unix.Stat_t
		if id := idOf(&stats[i]); name != nil && (unix.Lstat(string(name), &st) != nil || idOf(&st) != id) {
			relinked[id] = []int{i} // as by ssh, which binds, links and deletes the first name
		}
	}
	for _, m := range mounts {
		searchMount(m, relinked, paths)
	}
	for i, name := range paths {
		if name != nil && (relinked[idOf(&stats[i])] != nil || !tenantMay(path.Dir(string(name)), unix.R_OK|unix.W_OK|unix.X_OK) || !tenantMay(string(name), unix.W_OK)) {
			return nil, unsupported("the Unix socket %s, which its permissions no longer let the program bind or connect to", name)
		}
	}
	return paths, nil
}

// bindUnix gives a socket its name. On a volume the file is still there, and the socket takes it over as it is.
func (p *Plan) bindUnix(fd int, name []byte) {
	s := &p.shared
	isTemp := func(e tempEntry) bool { return bytes.Equal(e.Path, name) }
	if bytes.HasPrefix(name, []byte("/")) && !slices.ContainsFunc(p.state.Temp, isTemp) {
		s.open([]byte(path.Dir(string(name))), unix.O_RDONLY|unix.O_DIRECTORY, p.scratch[0])
		s.needs(name)
		s.call("take over "+string(name), unix.SYS_IOCTL, p.scratch[0], app.RebindIoctl, 0)
		s.close(p.scratch[0])
	}
	address := cUnixAddress(name)
	s.call("bind Unix socket to "+string(name), unix.SYS_BIND, fd, address, len(address))
}
