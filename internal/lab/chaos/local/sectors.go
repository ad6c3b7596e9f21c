package local

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"tidewell/internal/lab/chaos/history"
)

const sectorBytes, spoiledSectors = 512, 16

// spoilSectors damages the stacks' files on a node that has crashed. The node works on with
// them for a while, and is then drained, because damage on several disks would add up.
func (s *strike) spoilSectors() error {
	spoil := func() error {
		return errors.Join(s.spoilUnder(filepath.Join(s.victim.Dir, "groups")), s.spoilUnder(filepath.Join(s.victim.Dir, "images")))
	}
	if err := errors.Join(s.rejoin(s.takeDown(history.BadSectors, spoil, s.victim)), s.sleep()); err != nil {
		return err
	}
	s.load.Drain(s.ctx, s.victim.Name)
	return nil
}

func (s *strike) spoilUnder(dir string) error {
	var paths []string
	err := filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() && filepath.Dir(path) != dir { // beside the stacks' folders lies the node's identity
			paths = append(paths, path)
		}
		return err
	})
	for i := 0; i < spoiledSectors && len(paths) > 0 && err == nil; i++ {
		err = s.spoil(paths[s.random.IntN(len(paths))])
	}
	return err
}

func (s *strike) spoil(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return err
	}
	at := s.random.Int64N(info.Size()) / sectorBytes * sectorBytes
	_, err = file.WriteAt(bytes.Repeat([]byte{0xa5}, int(min(sectorBytes, info.Size()-at))), at)
	return err
}
