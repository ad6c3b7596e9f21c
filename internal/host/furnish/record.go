package furnish

import (
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"os"
	"strings"
	"syscall"

	"tidewell/internal/app"
)

// The platform's own names on the volume. The last three hold files under their whole paths.
const (
	recordName  = app.PersistedDir + "/.record.json"
	draftName   = app.PersistedDir + "/.draft"
	arrivingDir = app.PersistedDir + "/.arriving"
	leavingDir  = app.PersistedDir + "/.leaving"
	asideDir    = app.PersistedDir + "/.from-release"
	droppedDir  = app.PersistedDir + "/.from-earlier-release"
	failedDir   = app.PersistedDir + "/.from-failed-deploy"

	maxRecordBytes = 256 << 20
)

func onVolume(name string) string { return "." + strings.TrimPrefix(name, app.DataDir) }

// record is what releases have brought so far. It lives among the files, and so is backed up and restored with them.
type record struct {
	// Merged names the bundle and folders that were last gone through.
	Merged string
	// Stock is what releases have put in the folders.
	Stock tree `json:",omitempty"`
	// Owned lists the folders in which the app was seen to have written.
	Owned []string `json:",omitempty"`
	// Swaps can still be undone.
	Swaps []swap `json:",omitempty"`
	// Brought has the latest version of each file that a release had, by the digest of its path.
	Brought map[string]version
	// Preceded is from format 5: the files in Brought that were the app's before.
	Preceded map[string]bool `json:",omitempty"`
}

// readRecord returns an empty one if the app has removed or spoiled it. Then any folder with a file counts as the app's.
func readRecord(data *os.Root) (record, error) {
	var r record
	text, err := recordText(data)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission) {
		return r, err
	}
	if json.Unmarshal(text, &r) != nil || r.Brought == nil {
		r = record{Brought: map[string]version{}}
	}
	if r.Stock == nil {
		r.Stock = tree{}
	}
	return r, nil
}

func recordText(data *os.Root) ([]byte, error) {
	if info, err := data.Lstat(onVolume(recordName)); err != nil || !info.Mode().IsRegular() {
		return nil, err
	}
	file, err := data.OpenFile(onVolume(recordName), os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, maxRecordBytes))
}

// write relies on the volume, which commits changes of names in their order.
func (r *record) write(data *os.Root) error {
	if len(r.Brought)+len(r.Stock)+len(r.Swaps) == 0 { // a volume without files lets two versions overlap
		return data.RemoveAll(onVolume(recordName))
	}
	draft := onVolume(draftName)
	if err := data.RemoveAll(draft); err != nil {
		return err
	}
	file, err := data.OpenFile(draft, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return err
	}
	if err := cmp.Or(json.NewEncoder(file).Encode(r), file.Sync(), file.Close()); err != nil {
		return err
	}
	return data.Rename(draft, onVolume(recordName))
}
