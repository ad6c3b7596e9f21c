package sandbox

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"tidewell/internal/damage"
)

const etcDir = "/etc"

// neededInEtc matches what runtimes and their libraries read. It leaves out whatever describes the machine or may hold its credentials.
var neededInEtc = strings.Fields(`
	alternatives ld.so.cache ld.so.conf ld.so.conf.d os-release debian_version lsb-release redhat-release system-release ld-musl-*
	localtime timezone locale.alias terminfo inputrc shells
	gai.conf host.conf protocols services rpc netconfig mime.types magic magic.mime
	ssl/certs ssl/cert.pem ssl/openssl.cnf pki/ca-trust/extracted pki/java pki/tls/certs/ca-* pki/tls/cert.pem pki/tls/openssl.cnf crypto-policies gnutls/config
	ca-certificates/extracted ldap/ldap.conf openldap/ldap.conf
	fonts ImageMagick-* ghostscript papersize libreoffice texmf groff xml sgml chromium.d odbcinst.ini matplotlibrc mecabrc X11/rgb.txt
	java java-*-openjdk maven/m2.conf maven/logging mono perl php php.ini php.d python[23]* R pypy3* dotnet/install_location*
	nginx/mime.types nginx/*_params nginx/fastcgi.conf nginx/snippets/fastcgi-php.conf nginx/modules-enabled nginx/koi-* nginx/win-utf
	apache2/mods-available apache2/mods-enabled apache2/magic postgresql-common/user_clusters`)

// etcCopy is a folder in memory with the part of the machine's /etc that cells may see. Covering the
// rest would show each file that is added later, and mounts on single files come off when those are replaced.
type etcCopy struct {
	from     string
	to       *os.Root
	patterns []string
	hidden   []string
	changes  atomic.Int64 // rises after each change to the copy

	mu      sync.Mutex
	updated time.Time
	copied  map[string]etcVersion // by name within both folders
}

// etcVersion is zero for a folder.
type etcVersion struct {
	inode   uint64
	changed syscall.Timespec
}

func (f *Factory) updateEtc(maxAge time.Duration) {
	if err := f.etc.update(maxAge); err != nil {
		f.opts.Logger.Warn("apps may miss a change in /etc", "error", err)
	}
}

// update copies what has changed, unless that was done within maxAge.
func (e *etcCopy) update(maxAge time.Duration) (failed error) {
	asked := time.Now()
	e.mu.Lock()
	defer e.mu.Unlock()
	if asked.Sub(e.updated) < maxAge {
		return nil
	}
	e.updated = time.Now()
	found := map[string]bool{}
	for _, pattern := range e.patterns {
		matches, err := glob(filepath.Join(e.from, pattern))
		failed = errors.Join(failed, err)
		for _, match := range matches {
			failed = errors.Join(failed, filepath.Walk(match, func(path string, info fs.FileInfo, err error) error {
				if err == nil {
					err = e.copy(path, info, found)
				}
				if errors.Is(err, fs.ErrNotExist) {
					return nil
				}
				return err
			}))
		}
	}
	for name := range e.copied {
		if !found[name] && failed == nil {
			delete(e.copied, name)
			_ = e.to.RemoveAll(name) // it fails if a file has taken its folder's place
			e.changes.Add(1)
		}
	}
	return failed
}

// glob is filepath.Glob for wildcards in the last name. That would take a shortage for an empty folder.
func glob(pattern string) (matches []string, _ error) {
	dir, last := filepath.Split(pattern)
	if !strings.ContainsAny(last, "*?[") {
		matches, _ = filepath.Glob(pattern) // a bad pattern matches nothing
		return matches, nil
	}
	entries, err := os.ReadDir(dir)
	if damage.IsShortage(err) {
		return nil, err
	}
	for _, entry := range entries {
		if is, _ := filepath.Match(last, entry.Name()); is {
			matches = append(matches, dir+entry.Name())
		}
	}
	return matches, nil
}

// copy takes only what every user may read, and notes that as found.
func (e *etcCopy) copy(path string, info fs.FileInfo, found map[string]bool) error {
	if mode := info.Mode(); mode&0o004 == 0 || mode.IsDir() && mode&0o001 == 0 || mode.Type()&^(fs.ModeDir|fs.ModeSymlink) != 0 || within(path, e.hidden...) {
		if info.IsDir() {
			return filepath.SkipDir
		}
		return nil
	}
	name, version := strings.TrimPrefix(path, e.from+"/"), etcVersion{}
	if !found[filepath.Dir(name)] && !e.isOpenToAll(filepath.Dir(path)) {
		return filepath.SkipAll
	}
	if stat := info.Sys().(*syscall.Stat_t); !info.IsDir() {
		version = etcVersion{stat.Ino, stat.Ctim}
	}
	found[name] = true
	old, has := e.copied[name]
	if has && old == version {
		return nil
	} else if has && (info.IsDir() || old == etcVersion{}) {
		_ = e.to.RemoveAll(name) // the write tells of a failure
	}
	err := e.write(name, path, info)
	e.changes.Add(1)
	if err == nil {
		e.copied[name] = version
	}
	return err
}

func (e *etcCopy) isOpenToAll(dir string) bool {
	info, err := os.Stat(dir)
	return dir == e.from || err == nil && info.Mode()&0o001 != 0 && e.isOpenToAll(filepath.Dir(dir))
}

func (e *etcCopy) write(name, path string, info fs.FileInfo) error {
	if info.IsDir() {
		return e.mkdir(name)
	}
	const draft = ".draft"
	if err := errors.Join(e.mkdir(filepath.Dir(name)), e.to.RemoveAll(draft)); err != nil {
		return err
	}
	if target, err := os.Readlink(path); err == nil {
		return errors.Join(e.to.Symlink(target, draft), e.to.Rename(draft, name))
	}
	content, err := os.ReadFile(path)
	if err == nil {
		err = errors.Join(e.to.WriteFile(draft, content, 0), e.to.Chmod(draft, info.Mode().Perm()), e.to.Chtimes(draft, info.ModTime(), info.ModTime()))
	}
	if err != nil {
		return err
	}
	return e.to.Rename(draft, name)
}

// mkdir makes folders that all may enter, whatever the node's umask.
func (e *etcCopy) mkdir(name string) error {
	err := e.to.MkdirAll(name, 0o755)
	for ; name != "." && err == nil; name = filepath.Dir(name) {
		err = e.to.Chmod(name, 0o755)
	}
	return err
}

// splitShared returns the shared paths that are mounted, and the patterns of all that is copied from /etc.
func splitShared(shared []string) (mounted, patterns []string, err error) {
	patterns = slices.Clone(neededInEtc)
	resolved := realPaths(shared)
	for _, path := range slices.Concat(shared, resolved) { // a link in /etc, and what it leads to
		if name, inEtc := strings.CutPrefix(filepath.Clean(path), etcDir+"/"); inEtc {
			_, missing := os.Stat(path)
			patterns, err = append(patterns, name), errors.Join(err, missing)
		} else if name == etcDir {
			patterns = append(patterns, "*")
		}
	}
	return slices.DeleteFunc(resolved, func(path string) bool { return within(path, etcDir) }), patterns, err
}
