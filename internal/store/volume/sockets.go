package volume

import (
	"errors"
	"fmt"
	"path"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"tidewell/internal/app"
)

// A socket's file outlasts the socket, and the kernel binds only to a free name. A woken program needs the
// same file, so its rebuild is told that the name is free. One that boots needs the file gone.

// binder is a thread that is about to bind a socket in a folder.
type binder struct {
	tid uint32
	dir uint64
}

func binderOf(in *fuse.InHeader) binder { return binder{in.Pid, in.NodeId} }

func (a *attr) isSocket() bool { return a.mode&unix.S_IFMT == unix.S_IFSOCK }

func (f *fileSystem) Ioctl(_ <-chan struct{}, in *fuse.IoctlIn, _ []byte, _ *fuse.IoctlOut, _ []byte) fuse.Status {
	if in.Cmd != app.RebindIoctl {
		return fuse.ENOSYS
	}
	return f.view(in.NodeId, func(*node) error {
		f.rebinder = binderOf(&in.InHeader)
		return nil
	})
}

// rebind answers the rebinder's Mknod with the file that Lookup hid from it, and changes nothing.
func (f *fileSystem) rebind(in *fuse.InHeader, name string, out *fuse.EntryOut) (done bool) {
	f.view(in.NodeId, func(dir *node) error { // an error ends the mount
		if f.rebinder != binderOf(in) {
			return nil
		}
		f.rebinder = binder{}
		n, err := f.child(dir, name)
		if done = n != nil && n.isSocket(); done {
			f.hand(dir, name, n, out)
		}
		return err
	})
	return done
}

func (f *fileSystem) makeSocket(in *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	if f.rebind(&in.InHeader, name, out) {
		return fuse.OK
	}
	defer f.hasNoSockets.Store(false)
	return f.create(in.NodeId, name, in.Mode, "", out)
}

// RemoveDeadSockets deletes the sockets' files to which nothing is bound. No program may be waiting for its rebuild.
// It reads every listing, but only once in a mount that has no sockets.
func (m *Mounted) RemoveDeadSockets() error {
	m.sweeping.Lock()
	defer m.sweeping.Unlock()
	if m.fs.hasNoSockets.Swap(true) {
		return nil
	}
	sockets, err := m.fs.sockets()
	if err != nil || len(sockets) > 0 {
		m.fs.hasNoSockets.Store(false)
	}
	if len(sockets) > 0 {
		err = askHelper(helperRequest{Dir: m.dir, Sockets: sockets})
	}
	if err != nil {
		return fmt.Errorf("remove dead sockets: %w", err)
	}
	return nil
}

// sockets returns the paths of the sockets' files.
func (f *fileSystem) sockets() (paths [][]byte, err error) {
	f.mu.Lock()
	err = f.commitAll()
	f.mu.Unlock()
	if err != nil {
		return nil, err
	}
	err = f.store.eachFile(func(dir, name string, e entry) bool {
		if e == entryFor(e.inode, unix.S_IFSOCK) {
			paths = append(paths, []byte(dir+name))
		}
		return true
	})
	f.status(err) // the Store's failure ends the mount
	return paths, err
}

// removeIfDead runs in the helper. A datagram socket's connect is refused only if nothing is bound, and a socket that is sees nothing of it.
// The path is a tenant's, and may lead anywhere by now. If the file stays, the program hears of that from its bind.
func removeIfDead(mount, socket string) {
	root, err := unix.Open(mount, unix.O_PATH|unix.O_DIRECTORY, 0)
	if err != nil {
		return
	}
	defer unix.Close(root)
	how := unix.OpenHow{Flags: unix.O_PATH, Resolve: unix.RESOLVE_BENEATH | unix.RESOLVE_NO_SYMLINKS | unix.RESOLVE_NO_XDEV}
	dir, err := unix.Openat2(root, path.Dir(socket), &how)
	if err != nil {
		return
	}
	defer unix.Close(dir)
	file, err := unix.Openat2(dir, path.Base(socket), &how)
	if err != nil {
		return
	}
	defer unix.Close(file)
	if isDeadSocket(file) {
		_ = unix.Unlinkat(dir, path.Base(socket), 0)
	}
}

func isDeadSocket(file int) bool {
	probe, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM, 0)
	if err != nil {
		return false
	}
	defer unix.Close(probe)
	var st unix.Stat_t
	return errors.Is(unix.Connect(probe, &unix.SockaddrUnix{Name: fdPath(file)}), unix.ECONNREFUSED) &&
		unix.Fstat(file, &st) == nil && st.Mode&unix.S_IFMT == unix.S_IFSOCK && st.Nlink > 0
}
