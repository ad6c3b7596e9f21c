package host

import (
	"cmp"
	"io/fs"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"tidewell/internal/app"
	"tidewell/internal/host/furnish"
	"tidewell/internal/host/sandbox"
)

func foldersOf(release app.Release, bundleDir, workDir string) furnish.Job {
	job := furnish.Job{Files: bundleDir, Bundle: release.Bundle, OwnRoot: release.OwnRoot, Persist: release.Persist, Scratch: release.Scratch}
	job.Volumes = filepath.SplitList(release.ImageEnv[app.DataVolumes])
	if release.Static != "" {
		job.Persist, job.Scratch = nil, nil
	}
	if app.Within(path.Dir(workDir), app.DataDir, app.TempDir) {
		if job.WorkDir = workDir; app.InTemp(workDir) && app.Within(workDir, release.Persist...) {
			job.WorkDir = app.PersistedAt(workDir)
		}
	}
	return job
}

// showScratch mounts empty folders, for a boot or a wake to fill. The ones above them are root's, so that the app cannot move them.
func (p *process) showScratch() error {
	if len(p.folders.Scratch) == 0 {
		return nil
	}
	temp, err := p.cell.OpenDir(sandbox.TempDir)
	if err != nil {
		return err
	}
	defer temp.Close()
	for _, folder := range p.folders.Scratch {
		name := strings.TrimPrefix(app.ScratchDir+folder, sandbox.TempDir+"/")
		err = cmp.Or(err, temp.MkdirAll(name, 0o755), temp.Chown(name, p.in.uid, p.in.uid))
		for ; name != "."; name = path.Dir(name) {
			err = cmp.Or(err, temp.Chmod(name, 0o755)) // whatever the node's umask
		}
	}
	if err != nil {
		return err
	}
	return p.bindScratch()
}

func (p *process) bindScratch() error {
	sources := map[string]string{}
	for _, folder := range p.folders.Scratch {
		sources[folder] = app.ScratchDir + folder
	}
	return p.cell.Bind(sources)
}

// makePlacesInTemp makes what showPersisted covers in /tmp. As root's they are in no image, and those above are open to the app as /tmp is.
func (p *process) makePlacesInTemp() error {
	if !slices.ContainsFunc(p.folders.Persist, app.InTemp) {
		return nil
	}
	temp, err := p.cell.OpenDir(sandbox.TempDir)
	if err != nil {
		return err
	}
	defer temp.Close()
	for _, folder := range p.folders.Persist {
		if name, isInTemp := strings.CutPrefix(folder, sandbox.TempDir+"/"); isInTemp {
			err = cmp.Or(err, temp.MkdirAll(name, 0o755), temp.Chmod(name, 0o755))
			for name = path.Dir(name); name != "."; name = path.Dir(name) {
				err = cmp.Or(err, temp.Chmod(name, fs.ModePerm|fs.ModeSticky))
			}
		}
	}
	return err
}

func (p *process) showPersisted() error {
	sources := map[string]string{}
	for _, folder := range p.folders.Persist {
		if folder != app.DataDir {
			sources[folder] = app.PersistedAt(folder)
		}
	}
	return p.cell.Bind(sources)
}
