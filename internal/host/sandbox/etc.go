package sandbox

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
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
	home := cmp.Or(t.Home, TempDir)
	if strings.ContainsAny(home, ":\n") { // the file cannot hold it, and a write there had better fail than be lost
		home = "/nonexistent"
	}
	_, passwdErr := passwd.WriteString(withAccounts(t.ImageRoot, "passwd", "root:x:0:0::/:/bin/false", "nobody:x:65534:65534::/:/bin/false", fmt.Sprintf("%s:x:%d:%[2]d::%s:/bin/sh", t.User, t.UID, home)))
	_, groupErr := group.WriteString(withAccounts(t.ImageRoot, "group", "root:x:0:", "nogroup:x:65534:", fmt.Sprintf("%s:x:%d:", t.User, t.UID)))
	return errors.Join(passwdErr, groupErr, dateAsOwn(passwd), dateAsOwn(group))
}

func dateAsOwn(file *os.File) error {
	return unix.Futimes(int(file.Fd()), []unix.Timeval{{Sec: ownFileTime.Unix()}, {Sec: ownFileTime.Unix()}})
}

// withAccounts returns passwd or group: the sandbox's lines, and those of an image. A name's first line counts, and the tenant's is the last of own.
func withAccounts(imageRoot, name string, own ...string) string {
	const maxBytes = 1 << 20
	if imageRoot != "" {
		if file, err := openInImage(imageRoot, etcDir+"/"+name); err == nil {
			defer file.Close()
			text, _ := io.ReadAll(io.LimitReader(file, maxBytes))
			lines := slices.Concat(own[len(own)-1:], strings.Split(string(text), "\n"), own)
			seen := map[string]bool{"": true}
			own = slices.DeleteFunc(lines, func(line string) bool {
				account, _, _ := strings.Cut(line, ":")
				defer func() { seen[account] = true }()
				return seen[account]
			})
		}
	}
	return strings.Join(own, "\n") + "\n"
}

// openInImage follows links as the image's programs would. An image has no devices or pipes.
func openInImage(imageRoot, path string) (*os.File, error) {
	root, err := openHandle(imageRoot, unix.O_PATH)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	return openIn(root, path, unix.O_RDONLY)
}
