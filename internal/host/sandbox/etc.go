package sandbox

import (
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	hostname = "tidewell"
	runDir   = "/run"
	// ownEtc is the layer that lies over /etc.
	ownEtc = runDir + "/etc"
)

// ownFileTime dates the files that each sandbox is given anew, so that one which is open across a sleep has not changed.
var ownFileTime = time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC)

var etcFiles = map[string]string{
	"hostname":      hostname + "\n",
	"hosts":         "127.0.0.1 localhost " + hostname + "\n",
	"resolv.conf":   "nameserver " + ResolverAddr.Addr().String() + "\n",
	"nsswitch.conf": "passwd: files\ngroup: files\nhosts: files dns\n",
}

// coverEtc lays the sandbox's own files over /etc, and returns two that are still
// empty. Mounts on single files would not do: they come off in every namespace when
// the machine replaces its own copy, as adding a user does.
func (r *root) coverEtc() (passwd, group *os.File) {
	const flags = unix.MS_NOSUID | unix.MS_NODEV
	r.tmpfs(runDir, flags, "mode=755")
	r.mkdir(ownEtc)
	for name, text := range etcFiles {
		r.write(ownEtc+"/"+name, text)
	}
	for name, file := range map[string]**os.File{"passwd": &passwd, "group": &group} {
		r.do("make "+name, func() (err error) {
			*file, err = os.Create(r.dir + ownEtc + "/" + name)
			return err
		})
	}
	r.do("cover /etc", func() error {
		return unix.Mount("overlay", r.dir+"/etc", "overlay", flags|unix.MS_RDONLY, "lowerdir="+r.dir+ownEtc+":"+r.dir+"/etc")
	})
	return passwd, group
}

// nameUser gives the tenant's uid a name, which many programs insist on.
func nameUser(passwd, group *os.File, t Tenant) error {
	home := TempDir
	if t.HomeIsData {
		home = DataDir
	}
	_, passwdErr := fmt.Fprintf(passwd, "root:x:0:0::/:/bin/false\nnobody:x:65534:65534::/:/bin/false\n%s:x:%d:%[2]d::%s:/bin/sh\n", t.User, t.UID, home)
	_, groupErr := fmt.Fprintf(group, "root:x:0:\nnogroup:x:65534:\n%s:x:%d:\n", t.User, t.UID)
	times := []unix.Timeval{{Sec: ownFileTime.Unix()}, {Sec: ownFileTime.Unix()}}
	return errors.Join(passwdErr, groupErr, unix.Futimes(int(passwd.Fd()), times), unix.Futimes(int(group.Fd()), times))
}
