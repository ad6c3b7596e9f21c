package sandbox

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
	"tidewell/internal/engine/stub"
)

// blankMap is a user namespace with no process and no mapping yet. It takes a process to make
// one, and several milliseconds, but its open files can give it a mapping afterwards.
type blankMap struct{ namespace, uids, gids *os.File }

func (m blankMap) close() { _, _, _ = m.namespace.Close(), m.uids.Close(), m.gids.Close() }

// rootAs returns a user namespace that maps root to uid.
func (f *Factory) rootAs(uid int) (_ *os.File, err error) {
	var m blankMap
	select {
	case m = <-f.blankMaps:
	default:
		if m, err = f.newBlankMap(); err != nil {
			return nil, err
		}
	}
	f.blankMapsWanted.Store(true)
	for _, file := range []*os.File{m.uids, m.gids} {
		_, failure := fmt.Fprintf(file, "0 %d 1", uid)
		err = errors.Join(err, failure, file.Close())
	}
	if err != nil {
		m.close()
		return nil, err
	}
	return m.namespace, nil
}

// refillBlankMaps does nothing until an app has needed one.
func (f *Factory) refillBlankMaps() {
	for len(f.blankMaps) < cap(f.blankMaps) && f.blankMapsWanted.Load() {
		f.opts.Pace.MakeWay(context.Background(), "")
		m, err := f.newBlankMap()
		if err != nil {
			return // the app that needs one is told why
		}
		f.blankMaps <- m
	}
}

// newBlankMap has a stub make the namespace: for a child in a new one, Go copies all of the node's page tables.
func (f *Factory) newBlankMap() (m blankMap, _ error) {
	var maker *stub.Init
	err := stub.OnOwnThread(func() (err error) {
		if err := enter(f.template, unix.CLONE_NEWNS); err != nil {
			return err
		}
		if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
			return err
		}
		maker, err = stub.Start(stub.Options{})
		return err
	})
	if err != nil {
		return m, err
	}
	defer maker.Kill()
	t := &stub.Table{}
	t.Call(unix.SYS_UNSHARE, unix.CLONE_NEWUSER).Note("make a user namespace")
	err = maker.Run(t)
	open := func(name string, flags int) *os.File {
		file, failure := openHandle(proc.Path(maker.PID(), name), flags)
		err = cmp.Or(err, failure)
		return file
	}
	if m = (blankMap{open("ns/user", unix.O_RDONLY), open("uid_map", unix.O_WRONLY), open("gid_map", unix.O_WRONLY)}); err != nil {
		m.close()
	}
	return m, err
}
