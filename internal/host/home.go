package host

import (
	"tidewell/internal/app"
	"tidewell/internal/host/sandbox"
	"tidewell/internal/host/service"
)

// guideToScratch is the process's volume.Guide. A folder is made only once it is asked for, so that no wake has to rebuild the others.
func (p *process) guideToScratch(tid int, name string) bool {
	if !p.cell.HasThread(tid) {
		return false
	}
	// After an error the link dangles, and the program hears of that.
	if scratch, err := p.cell.OpenDir(sandbox.TempDir); err == nil {
		defer scratch.Close()
		_ = scratch.Mkdir(name, 0o700)
		_ = scratch.Lchown(name, p.in.uid, p.in.uid) // also if another thread has just made it
	}
	return true
}

// withHome gives a release the home that it has on every one of the stack's nodes.
func (a *appPart) withHome(release app.Release) app.Release {
	if a.in.spec.MayRunOnOldest != nil && a.in.spec.MayRunOnOldest() {
		return service.WithTempHome(release)
	}
	return service.WithHome(release)
}
