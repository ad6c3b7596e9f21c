package usage

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"

	"tidewell/internal/app"
	"tidewell/internal/store/statefile"
)

const parkedFormat statefile.Format = "tidewell usage 1"

// Park keeps in a file what no log has taken, for the node's next run. It returns those reports.
func (o *Outbox) Park(path string) (map[app.ID][]Report, error) {
	o.mu.Lock()
	waiting := maps.Clone(o.waiting)
	o.mu.Unlock()
	parked := map[app.ID][]Report{}
	for id, p := range waiting {
		if reports := o.unsent(p, true); len(reports) > 0 {
			parked[id] = reports
		}
	}
	if len(parked) == 0 {
		return nil, nil
	}
	return parked, parkedFormat.Save(path, parked)
}

// Unpark must precede the first Add. It removes the file first, since a book remembers its senders only for a while.
func (o *Outbox) Unpark(path string) error {
	var parked map[app.ID][]Report
	if err := parkedFormat.Load(path, &parked); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err = errors.Join(err, os.Remove(path), statefile.SyncDir(filepath.Dir(path))); err != nil {
		return err
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	for id, reports := range parked {
		p := o.pendingFor(id)
		p.sent = reports
		p.timer.Reset(PostTime)
	}
	return nil
}
