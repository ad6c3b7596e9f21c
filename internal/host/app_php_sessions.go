package host

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"tidewell/internal/host/sandbox"
)

// The system's PHP leaves old sessions to cron, which no stack runs. An app's own lifetime
// for them is not known, so those with data stay until /tmp is almost out of inodes.
const (
	emptySessionsKept = 1000
	mostSessions      = 60_000
	sessionLifetime   = 24 * time.Minute
	sessionSweepGap   = time.Minute
	maxTempNames      = 1 << 16
)

var sessionName = regexp.MustCompile(`^sess_([0-9a-v]{26}|[0-9a-f]{32})$`)

// boundSessions sweeps while the app runs.
func (a *appPart) boundSessions(p *process) {
	for ticks := time.Tick(sessionSweepGap); ; {
		select {
		case <-p.cell.Init.Ended():
			return
		case <-a.in.ctx.Done():
			return
		case <-ticks:
		}
		if a.in.sleepMu.TryLock() {
			a.sweepSessions()
			a.in.sleepMu.Unlock()
		}
	}
}

// sweepSessions needs sleepMu, so that no save sees /tmp change.
func (a *appPart) sweepSessions() {
	web := a.current()
	if web == nil || web.imageRoot != "" || web.frozen != nil {
		return
	}
	temp, err := web.cell.OpenDir(sandbox.TempDir)
	if err == nil {
		err = errors.Join(removeOldSessions(temp, emptySessionsKept, mostSessions), temp.Close())
	}
	if err != nil {
		a.in.host.opts.Logger.Debug("old PHP sessions are left for the next sweep", "stack", a.in.spec.ID, "error", err)
	}
}

func removeOldSessions(temp *os.Root, emptyKept, most int) error {
	dir, err := temp.Open(".")
	if err != nil {
		return err
	}
	defer dir.Close()
	names, err := dir.Readdirnames(maxTempNames)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	var sessions []fs.FileInfo
	for _, name := range names {
		if !sessionName.MatchString(name) {
			continue
		}
		if info, err := temp.Lstat(name); err == nil && info.Mode().IsRegular() {
			sessions = append(sessions, info)
		}
	}
	slices.SortFunc(sessions, func(a, b fs.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	empty, kept := 0, 0
	for _, session := range sessions {
		if session.Size() == 0 {
			empty++
		}
		if kept < most && (session.Size() > 0 || empty <= emptyKept) || time.Since(session.ModTime()) < sessionLifetime {
			kept++
		} else if err := removeUnlessUsed(temp, session); err != nil {
			return err
		}
	}
	return nil
}

// removeUnlessUsed takes the lock that PHP holds during a request, at whose end it dates the session.
func removeUnlessUsed(temp *os.Root, listed fs.FileInfo) error {
	file, err := temp.OpenFile(listed.Name(), os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); errors.Is(err, unix.EWOULDBLOCK) {
		return nil
	} else if err != nil {
		return err
	}
	if present, err := file.Stat(); err != nil || !present.ModTime().Equal(listed.ModTime()) {
		return err
	}
	return temp.Remove(listed.Name())
}
