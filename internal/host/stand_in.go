package host

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"
)

// controlsLife is how long a wake may miss an extension that has been installed or updated.
const controlsLife = time.Minute

// standIns are files that a part sees in place of the machine's. They are made anew in each run of the node, and so are never synced.
type standIns struct {
	mu       sync.Mutex
	written  map[string]bool
	controls map[string][]byte
	read     time.Time // of controls
}

// showInPlace mounts a file with that text over path.
func (p *process) showInPlace(path string, text []byte) error {
	s, dir := &p.in.host.standIns, filepath.Join(p.in.host.opts.Dir, "stand-ins")
	file := filepath.Join(dir, fmt.Sprintf("%x", sha256.Sum256(text)))
	s.mu.Lock()
	var err error
	if s.written == nil {
		s.written, err = map[string]bool{}, os.RemoveAll(dir)
	}
	if !s.written[file] {
		err = cmp.Or(err, os.MkdirAll(dir, 0o700), os.WriteFile(file, text, 0o644), os.Chmod(file, 0o644))
		s.written[file] = err == nil
	}
	s.mu.Unlock()
	if err != nil {
		return err
	}
	return p.cell.Attach(file, path, false)
}

// trustExtensions lets the app create those that the operator has listed. The database serves even if that fails.
func (p *process) trustExtensions() {
	h := p.in.host
	h.standIns.mu.Lock()
	if time.Since(h.standIns.read) > controlsLife {
		h.standIns.controls, h.standIns.read = h.opts.Programs.TrustedControlFiles(), time.Now()
	}
	controls := h.standIns.controls
	h.standIns.mu.Unlock()
	for path, text := range controls {
		if err := p.showInPlace(path, text); err != nil {
			h.opts.Logger.Warn("an app cannot create a listed extension", "stack", p.in.spec.ID, "error", err)
		}
	}
}

// hideCycleCounter makes a cache that boots take its time from the kernel. Valkey would read the processor's counter, which differs between machines.
func (p *process) hideCycleCounter() {
	info, err := steadyCPUInfo()
	if err = cmp.Or(err, p.showInPlace("/proc/cpuinfo", info)); err != nil {
		p.in.host.opts.Logger.Warn("the cache's timers may stop on another machine", "stack", p.in.spec.ID, "error", err)
	}
}

var steadyCPUInfo = sync.OnceValues(func() ([]byte, error) {
	info, err := os.ReadFile("/proc/cpuinfo")
	return bytes.ReplaceAll(info, []byte(" constant_tsc"), nil), err
})
