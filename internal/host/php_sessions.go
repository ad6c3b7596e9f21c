package host

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/host/sandbox"
)

// The system's PHP leaves old sessions to cron, which no stack runs. An app's own lifetime
// for them is not known, so the latest keptSessions outlast PHP's default.
const (
	keptSessions    = 1000
	sessionLifetime = 24 * time.Minute
	sessionSweepGap = time.Minute
	maxTempNames    = 1 << 16
)

var sessionName = regexp.MustCompile(`^sess_([0-9a-v]{26}|[0-9a-f]{32})$`)

// boundSessions sweeps while the app runs.
func (p *process) boundSessions() {
	for ticks := time.Tick(sessionSweepGap); ; {
		select {
		case <-p.cell.Init.Ended():
			return
		case <-p.in.ctx.Done():
			return
		case <-ticks:
		}
		if p.in.sleepMu.TryLock() {
			p.in.sweepSessions()
			p.in.sleepMu.Unlock()
		}
	}
}

// sweepSessions needs sleepMu, so that no save sees /tmp change.
func (in *Instance) sweepSessions() {
	web := in.running()[app.Web]
	if web == nil || web.imageRoot != "" || web.frozen != nil {
		return
	}
	temp, err := web.cell.OpenDir(sandbox.TempDir)
	if err == nil {
		err = errors.Join(removeOldSessions(temp), temp.Close())
	}
	if err != nil {
		in.host.opts.Logger.Debug("old PHP sessions are left for the next sweep", "stack", in.spec.ID, "error", err)
	}
}

func removeOldSessions(temp *os.Root) error {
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
	for _, old := range sessions[min(keptSessions, len(sessions)):] {
		if info, err := temp.Lstat(old.Name()); err != nil || time.Since(info.ModTime()) < sessionLifetime { // it may have been used since
			continue
		}
		if err := temp.Remove(old.Name()); err != nil {
			return err
		}
	}
	return nil
}
