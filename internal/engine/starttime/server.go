package starttime

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"strconv"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"
	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
)

const (
	firstInode      = fuse.FUSE_ROOT_ID + 1
	keptTexts       = 256
	maxRequestBytes = 8 << 10
	forGoodSeconds  = math.MaxInt32
)

// server is a folder with a file for each task, named by its index in folders.
type server struct {
	fuse.RawFileSystem
	plain   *os.Root // the tree's /proc, without covers
	times   Times
	folders []string
	opens   atomic.Uint64
	texts   *lru.Cache[uint64, []byte] // by handle, so that a file that is read in pieces is of one moment
}

// serve returns a mount that is attached nowhere yet.
func serve(procPath string, times Times) (mount int, err error) {
	s := &server{RawFileSystem: fuse.NewDefaultRawFileSystem(), times: times, folders: times.folders()}
	s.texts, _ = lru.New[uint64, []byte](keptTexts) // fails only for a size below 1
	if s.plain, err = os.OpenRoot(procPath); err != nil {
		return -1, err
	}
	device, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, errors.Join(fmt.Errorf("open /dev/fuse: %w", err), s.plain.Close())
	}
	if mount, err = mountConnection(device); err != nil {
		return -1, errors.Join(fmt.Errorf("mount: %w", err), unix.Close(device), s.plain.Close())
	}
	connection, err := fuse.NewServer(s, fmt.Sprint("/dev/fd/", device), &fuse.MountOptions{
		MaxWrite: maxRequestBytes, DisableXAttrs: true, DisableSplice: true, Logger: slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
	})
	if err != nil { // it has closed the device
		return -1, errors.Join(err, unix.Close(mount), s.plain.Close())
	}
	go func() {
		defer s.plain.Close()
		connection.Serve()
	}()
	return mount, nil
}

func mountConnection(device int) (int, error) {
	settings, err := unix.Fsopen("fuse", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return -1, err
	}
	defer unix.Close(settings)
	err = unix.FsconfigSetFlag(settings, "allow_other")
	for key, value := range map[string]string{
		"source": "proc", "subtype": proc.CoverType, "fd": strconv.Itoa(device), "rootmode": "40000", "user_id": "0", "group_id": "0",
	} {
		err = errors.Join(err, unix.FsconfigSetString(settings, key, value))
	}
	if err := errors.Join(err, unix.FsconfigCreate(settings)); err != nil {
		return -1, err
	}
	return unix.Fsmount(settings, unix.FSMOUNT_CLOEXEC, unix.MOUNT_ATTR_RDONLY|unix.MOUNT_ATTR_NOSUID|unix.MOUNT_ATTR_NODEV|unix.MOUNT_ATTR_NOEXEC)
}

func (s *server) folder(inode uint64) string { return s.folders[inode-firstInode] }

// attributes gives a cover the owner of the file beneath it.
func (s *server) attributes(inode uint64) (attr fuse.Attr) {
	if inode == fuse.FUSE_ROOT_ID {
		return fuse.Attr{Ino: inode, Mode: unix.S_IFDIR | 0o555, Nlink: 2}
	} else if info, err := s.plain.Stat(s.folder(inode) + "/stat"); err == nil {
		attr = *fuse.ToAttr(info)
	}
	attr.Ino, attr.Mode, attr.Nlink = inode, unix.S_IFREG|0o444, 1
	return attr
}

func (s *server) Lookup(_ <-chan struct{}, _ *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	index, err := strconv.ParseUint(name, 10, 32)
	if err != nil || int(index) >= len(s.folders) {
		return fuse.ENOENT
	}
	*out = fuse.EntryOut{NodeId: firstInode + index, EntryValid: forGoodSeconds, AttrValid: forGoodSeconds, Attr: s.attributes(firstInode + index)}
	return fuse.OK
}

func (s *server) GetAttr(_ <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	*out = fuse.AttrOut{AttrValid: forGoodSeconds, Attr: s.attributes(in.NodeId)}
	return fuse.OK
}

func (s *server) Open(_ <-chan struct{}, _ *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	out.Fh, out.OpenFlags = s.opens.Add(1), fuse.FOPEN_DIRECT_IO
	return fuse.OK
}

func (s *server) Release(_ <-chan struct{}, in *fuse.ReleaseIn) { s.texts.Remove(in.Fh) }

func (s *server) Read(_ <-chan struct{}, in *fuse.ReadIn, _ []byte) (fuse.ReadResult, fuse.Status) {
	text, known := s.texts.Get(in.Fh)
	if !known || in.Offset == 0 {
		plain, err := s.plain.ReadFile(s.folder(in.NodeId) + "/stat")
		if errors.Is(err, os.ErrNotExist) {
			return nil, fuse.Status(unix.ESRCH)
		} else if err != nil {
			return nil, fuse.ToStatus(err)
		}
		text = withPast(plain, s.times[s.folder(in.NodeId)])
		s.texts.Add(in.Fh, text)
	}
	text = text[min(in.Offset, uint64(len(text))):]
	return fuse.ReadResultData(text[:min(len(text), int(in.Size))]), fuse.OK
}

func withPast(stat []byte, past Past) []byte {
	const nameField = 2 // it may hold spaces
	nameEnd := max(bytes.LastIndexByte(stat, ')'), 0)
	fields := bytes.Split(stat[nameEnd:], []byte(" "))
	if at := proc.StatStartTicks - nameField; at < len(fields) {
		fields[at] = strconv.AppendUint(nil, past.Start, 10)
		for i, earlier := range past.Used {
			field := &fields[proc.StatUserTicks-nameField+i]
			since, _ := strconv.ParseUint(string(*field), 10, 64) // the kernel wrote it
			*field = strconv.AppendUint(nil, earlier+since, 10)
		}
	}
	return append(stat[:nameEnd:nameEnd], bytes.Join(fields, []byte(" "))...)
}
