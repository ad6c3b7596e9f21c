package kept

import (
	"archive/zip"
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

const unpackedSuffix = ".unpacked"

// KeepLibraries keeps the shared libraries of a folder as one archive, and returns its digest, or zero if that fails.
func (s *Store) KeepLibraries(dir string) Digest {
	var stat unix.Stat_t
	if unix.Stat(dir, &stat) != nil {
		return Digest{}
	}
	s.archiving.Lock()
	defer s.archiving.Unlock()
	if digest := s.archives[versionOf(&stat)]; s.Want(digest) {
		return digest
	}
	archive, err := packLibraries(os.DirFS(dir))
	if err != nil {
		s.logger.Debug("libraries were not kept", "folder", dir, "error", err)
		return Digest{}
	}
	digest := Digest(xxh3.Hash128(archive).Bytes())
	s.keepFrom(digest, io.NopCloser(bytes.NewReader(archive)), leastReserveBytes+2*int64(len(archive))) // packed and unpacked
	s.archives[versionOf(&stat)] = digest
	return digest
}

// packLibraries leaves out times, so that equal files make equal archives on every node.
func packLibraries(dir fs.FS) ([]byte, error) {
	names, err := fs.Glob(dir, "*.so")
	if err != nil {
		return nil, err
	}
	var packed bytes.Buffer
	archive := zip.NewWriter(&packed)
	for _, name := range names {
		content, err := fs.ReadFile(dir, name)
		if err != nil {
			return nil, err
		}
		entry, err := archive.CreateHeader(&zip.FileHeader{Name: name, Method: zip.Store})
		if err != nil {
			return nil, err
		}
		_, _ = entry.Write(content) // to memory
	}
	err = archive.Close()
	return packed.Bytes(), err
}

// Libraries returns a folder that anyone may read, with what KeepLibraries has kept. It lasts as long as the archive.
func (s *Store) Libraries(digest Digest) (string, error) {
	file, err := s.Open(digest)
	if err != nil {
		return "", err
	}
	defer file.Close()
	s.archiving.Lock()
	defer s.archiving.Unlock()
	dir := file.Name() + unpackedSuffix
	if _, err := os.Stat(dir); err == nil {
		return dir, nil
	}
	archive, err := zip.OpenReader(file.Name())
	if err != nil {
		return "", err
	}
	defer archive.Close()
	temp, err := os.MkdirTemp(s.dir, tempPattern)
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(temp)
	err = errors.Join(os.CopyFS(temp, archive), os.Chmod(temp, 0o755))
	for _, entry := range archive.File {
		err = errors.Join(err, os.Chmod(filepath.Join(temp, filepath.Base(entry.Name)), 0o444))
	}
	if err != nil {
		return "", err
	}
	return dir, os.Rename(temp, dir)
}
