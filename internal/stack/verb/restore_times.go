package verb

import (
	"io"
	"path"

	"tidewell/internal/host/service"
	"tidewell/internal/stack"
	"tidewell/internal/store/volume"
)

// keepingTimes is backup.Source.KeepTimes. No program can set a file's birth, so the node does.
func keepingTimes(v stack.Visit) func(io.Reader, func(io.Reader) error) error {
	return func(archive io.Reader, unpack func(io.Reader) error) error {
		seen, tee := io.Pipe()
		found := make(chan map[string]volume.Times, 1)
		go func() {
			found <- volume.ReadTimes(seen)
			_, _ = io.Copy(io.Discard, seen) // it ends when tee is closed
		}()
		err := unpack(io.TeeReader(archive, tee))
		if _ = tee.Close(); err != nil {
			return err
		}
		for name, times := range <-found {
			if err := v.SetTimes(path.Join(service.StagedFiles, name), times); err != nil {
				return err
			}
		}
		return nil
	}
}
