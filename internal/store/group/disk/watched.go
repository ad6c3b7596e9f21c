package disk

import "tidewell/internal/failpoint"

// Watched is a file system that tells of each file's sync.
type Watched struct {
	FS
	Syncing func() (done func())
}

type watchedFile struct {
	File
	syncing func() (done func())
}

// Open implements FS.
func (w Watched) Open(path string) (File, error) { return w.watch(w.FS.Open(path)) }

// Create implements FS.
func (w Watched) Create(path string) (File, error) { return w.watch(w.FS.Create(path)) }

func (w Watched) watch(f File, err error) (File, error) {
	if err != nil {
		return nil, err
	}
	return watchedFile{f, w.Syncing}, nil
}

func (f watchedFile) Sync() error {
	defer f.syncing()()
	failpoint.Hit("file.sync")
	return f.File.Sync()
}
