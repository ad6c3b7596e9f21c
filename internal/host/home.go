package host

import (
	"tidewell/internal/host/sandbox"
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
