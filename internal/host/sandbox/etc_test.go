package sandbox

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/engine/stub"
)

func TestEtcStaysCoveredWhenTheMachineReplacesAFile(t *testing.T) {
	dir := t.TempDir()
	machine, view := dir+"/machine", dir+"/view"
	for _, path := range []string{machine, view + "/etc", view + "/run"} {
		require.NoError(t, os.MkdirAll(path, 0o755))
	}
	for _, name := range []string{"hosts", "hosts.new", "motd"} {
		require.NoError(t, os.WriteFile(machine+"/"+name, []byte("the machine's"), 0o644))
	}
	var hosts, motd []byte
	require.NoError(t, stub.OnOwnThread(func() error {
		if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
			return err
		}
		r := &root{dir: view}
		r.do("stop sharing mounts", func() error { return unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, "") })
		r.bind(machine, "/etc", readOnly)
		passwd, group := r.coverEtc()
		err := errors.Join(r.err, passwd.Close(), group.Close(), os.Rename(machine+"/hosts.new", machine+"/hosts"))
		hosts, _ = os.ReadFile(view + "/etc/hosts")
		motd, _ = os.ReadFile(view + "/etc/motd")
		return err
	}))
	require.Equal(t, etcFiles["hosts"], string(hosts))
	require.Equal(t, "the machine's", string(motd))
}

func TestEachSandboxHasTheSameVersionOfItsOwnFiles(t *testing.T) {
	view := t.TempDir()
	require.NoError(t, errors.Join(os.Mkdir(view+"/etc", 0o755), os.Mkdir(view+"/run", 0o755)))
	times := map[string]time.Time{}
	require.NoError(t, stub.OnOwnThread(func() error {
		if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
			return err
		}
		r := &root{dir: view}
		r.do("stop sharing mounts", func() error { return unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, "") })
		passwd, group := r.coverEtc()
		err := errors.Join(r.err, nameUser(passwd, group, Tenant{User: "app", UID: 7}), passwd.Close(), group.Close())
		files, _ := os.ReadDir(view + "/etc")
		for _, file := range files {
			if info, err := file.Info(); err == nil {
				times[file.Name()] = info.ModTime()
			}
		}
		return err
	}))
	require.Len(t, times, len(etcFiles)+2)
	for name, modified := range times {
		require.Equal(t, ownFileTime, modified.UTC(), name)
	}
}
