// Package furnish gives an app's writable folders the files that its release has at their paths.
//
// It works in a process of its own, as the tenant, so that no link of the tenant's is followed as root.
package furnish

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"syscall"

	"tidewell/internal/app"
	"tidewell/internal/host/apart"
	"tidewell/internal/store/mask"
)

var work = apart.Register("tidewell-furnish", Job.doAsTenant, ErrNotAlone, ErrUnchecked)

// Job is the work for one start of a program. The folders are paths in its sandbox.
type Job struct {
	UID int
	// Files is the node's folder with the release, and Bundle its digest.
	Files, Bundle    string
	OwnRoot          bool
	Persist, Scratch []string
	// Volumes are those of app.DataVolumes.
	Volumes []string
	// WorkDir, unless empty, is a folder below /data or /tmp to make.
	WorkDir string
	// Standing is the release's, and Alone says that no other program has the volume. Jobs on one volume must run one at a time.
	Standing Standing
	Alone    bool
	// Live, unless empty, is the bundle of the release that is recorded as current, and LiveFiles is the node's folder with it.
	Live, LiveFiles string
	// Unchecked says that Files has not just been compared with the bundle.
	Unchecked bool
	// Volume is the node's path of the volume, for a job without a sandbox.
	Volume string

	liveFiles *os.Root // nil if they are not at hand
	masks     *os.Root // of Files; nil if it has none
}

// Standing says what a release may do to the persisted folders.
type Standing int

// The standings of a release.
const (
	Current Standing = iota // its files take their places for good
	OnTrial                 // they take them until a job as Current or Failed
	Failed                  // the folders go back to what they were before its trial
	Other                   // it sees the folders as they are
)

// ErrNotAlone means that a persisted folder's files must change, which they do only while no program has the volume.
var ErrNotAlone = errors.New("the release changes the files of a persisted folder that another program uses")

// ErrUnchecked means that the job must copy files to the volume, where damage would last.
var ErrUnchecked = errors.New("the release's files have not been checked")

// Run does the job in the sandbox whose root is given. It tells notices what of the release the app will not see.
func (j Job) Run(ctx context.Context, sandboxRoot *os.File, notices io.Writer) error {
	return j.run(ctx, notices, sandboxRoot)
}

// RunOnVolume is Run for the persisted folders alone, which need no sandbox.
func (j Job) RunOnVolume(ctx context.Context, dir string, notices io.Writer) error {
	j.Volume, j.Scratch, j.WorkDir = dir, nil, ""
	return j.run(ctx, notices)
}

func (j Job) run(ctx context.Context, notices io.Writer, files ...*os.File) error {
	if err := work.Run(ctx, j, notices, files...); err != nil {
		return fmt.Errorf("fill the app's writable folders: %w", err)
	}
	return nil
}

func (j Job) doAsTenant(notices io.Writer) error {
	const sandboxRoot = "/proc/self/fd/3"
	files, filesErr := os.OpenRoot(j.Files)
	data, dataErr := os.OpenRoot(cmp.Or(j.Volume, sandboxRoot+app.DataDir))
	var temp *os.Root
	var tempErr error
	if j.Volume == "" {
		temp, tempErr = os.OpenRoot(sandboxRoot + app.TempDir)
	}
	var liveErr error
	if j.LiveFiles != "" {
		j.liveFiles, liveErr = os.OpenRoot(j.LiveFiles)
	}
	if masks, isMasked := mask.Of(j.Files); isMasked && filesErr == nil {
		j.masks, filesErr = os.OpenRoot(masks)
	}
	if err := cmp.Or(filesErr, dataErr, tempErr, liveErr, syscall.Setgroups(nil), syscall.Setgid(j.UID), syscall.Setuid(j.UID)); err != nil {
		return err
	}
	syscall.Umask(0o022)
	return j.do(files, data, temp, notices)
}

func (j Job) do(files, data, temp *os.Root, notices io.Writer) (err error) {
	if len(j.Persist) > 0 {
		if err := j.follow(files, data, notices); err != nil {
			return err
		}
	}
	for _, folder := range j.Scratch {
		err = errors.Join(err, j.fillScratch(files, temp, folder))
	}
	if name, found := strings.CutPrefix(j.WorkDir, app.DataDir+"/"); found {
		err = errors.Join(err, data.MkdirAll(name, 0o755))
	} else if name, found := strings.CutPrefix(j.WorkDir, app.TempDir+"/"); found {
		err = errors.Join(err, temp.MkdirAll(name, 0o755))
	}
	return err
}

// maxScratchBytes leaves room in what a sleep saves of /tmp.
const maxScratchBytes = 64 << 20

// asShown gives one of Files the time that the app sees, which a pooled file lacks.
func (j Job) asShown(name string, info os.FileInfo) os.FileInfo {
	if j.masks != nil && info.Mode().IsRegular() {
		if shown, err := j.masks.Lstat(name); err == nil {
			return mask.Dated(info, shown.ModTime())
		}
	}
	return info
}

func (j Job) fillScratch(files, temp *os.Root, folder string) error {
	var total int64
	from, to := app.InBundle(folder, j.OwnRoot), strings.TrimPrefix(app.ScratchDir, app.TempDir+"/")+folder
	if err := temp.MkdirAll(to, 0o755); err != nil {
		return err
	}
	return walk(files, from, "", func(below string, info os.FileInfo) error {
		if !info.IsDir() {
			total += max(info.Size(), blockBytes)
		}
		if total > maxScratchBytes {
			return fmt.Errorf("the release has over %d MiB in %s, which each boot would copy to memory: exclude those files, or persist the folder", maxScratchBytes>>20, folder)
		}
		return copyFile(temp, to+below, files, from+below, j.asShown(from+below, info))
	})
}
