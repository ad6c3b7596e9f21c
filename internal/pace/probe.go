package pace

import (
	"context"
	"errors"
	"os"
	"time"
)

// ProbedDiskDelay is DiskDelay after one more sync. A disk that has had no work since
// it became slow, or since it recovered, is otherwise judged by its past.
func (s *Scheduler) ProbedDiskDelay(ctx context.Context) (time.Duration, error) {
	if s == nil || s.probe == nil {
		return s.DiskDelay(), nil
	}
	probed := s.probing.DoChan("", func() (any, error) {
		defer s.Syncing()()
		began := time.Now()
		err := s.probe()
		return time.Since(began), err
	})
	select {
	case got := <-probed:
		return max(s.DiskDelay(), wakeSyncs*got.Val.(time.Duration)), got.Err
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

func syncOneBlock(dir string) error {
	file, err := os.CreateTemp(dir, "probe")
	if err != nil {
		return err
	}
	defer file.Close()
	removal := os.Remove(file.Name())
	_, err = file.Write(make([]byte, 4096))
	return errors.Join(removal, err, file.Sync())
}
