package runtimes

import (
	"archive/tar"
	"compress/gzip"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"strings"
	"time"

	"github.com/google/renameio/v2"
	"github.com/klauspost/compress/zstd"
	"github.com/ulikunitz/xz"

	"tidewell/internal/stack/bundle"
)

const fetchTimeout = 10 * time.Minute

// fetchOnce lets builds share a fetch, which carries on when ctx ends.
func (s *Store) fetchOnce(ctx context.Context, name string, o offer) (Runtime, error) {
	record := s.record(name, o.Version)
	fetched := s.fetches.DoChan(record, func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), fetchTimeout)
		defer cancel()
		digest, err := s.fetch(ctx, name, o)
		if err != nil {
			return "", fmt.Errorf("fetch %s %s: %w", name, o.Version, err)
		}
		return digest, renameio.WriteFile(record, []byte(digest), 0o600)
	})
	select {
	case result := <-fetched:
		return Runtime{o.Version, result.Val.(string)}, result.Err
	case <-ctx.Done():
		return Runtime{}, context.Cause(ctx)
	}
}

// fetch unpacks nothing before its digest has been checked.
func (s *Store) fetch(ctx context.Context, name string, o offer) (digest string, err error) {
	want, err := o.sha256(ctx)
	if err != nil {
		return "", err
	}
	scratch, err := s.bundles.Scratch()
	if err != nil {
		return "", err
	}
	defer s.bundles.Discard(scratch)
	file, err := os.Create(filepath.Join(scratch, "download"))
	if err != nil {
		return "", err
	}
	defer file.Close()
	body, err := open(ctx, o.location)
	if err != nil {
		return "", err
	}
	defer body.Close()
	hash := sha256.New()
	size, err := io.Copy(io.MultiWriter(file, hash), io.LimitReader(body, bundle.MaxArchiveBytes))
	if err != nil {
		return "", err
	} else if got := hex.EncodeToString(hash.Sum(nil)); got != want {
		return "", fmt.Errorf("%s has the SHA-256 %s, and its source lists %q", path.Base(o.location), got, want)
	}
	archive, err := decompress(io.NewSectionReader(file, 0, size), path.Ext(o.location))
	if err != nil {
		return "", err
	}
	r, w := io.Pipe()
	defer r.Close()
	go func() {
		w.CloseWithError(bundle.Write(w, func(to *tar.Writer) error { return copyRuntime(to, tar.NewReader(archive), name) }))
	}()
	return s.bundles.Put(r, "")
}

func decompress(file io.Reader, extension string) (io.Reader, error) {
	switch extension {
	case ".xz":
		return xz.NewReader(file)
	case ".zst":
		return zstd.NewReader(file, zstd.WithDecoderConcurrency(1)) // which needs no Close
	}
	return gzip.NewReader(file)
}

// copyRuntime leaves out the one folder that holds everything.
func copyRuntime(to *tar.Writer, from *tar.Reader, name string) error {
	inner := func(name string) string {
		_, rest, _ := strings.Cut(path.Clean(name), "/")
		return path.Clean(rest)
	}
	program, hasProgram := "bin/"+strings.Replace(name, "python", "python3", 1), false
	for {
		header, err := from.Next()
		if errors.Is(err, io.EOF) && hasProgram {
			return nil
		} else if errors.Is(err, io.EOF) {
			return fmt.Errorf("the archive has no FOLDER/%s", program)
		} else if err != nil {
			return err
		} else if header.Typeflag == tar.TypeXGlobalHeader {
			continue
		}
		own := &tar.Header{Typeflag: header.Typeflag, Name: inner(header.Name), Linkname: header.Linkname, Size: header.Size, Mode: header.Mode, ModTime: header.ModTime}
		if hasProgram = hasProgram || own.Name == program; own.Typeflag == tar.TypeLink {
			own.Linkname = inner(own.Linkname)
		}
		if err := to.WriteHeader(own); err != nil {
			return err
		}
		if _, err := io.Copy(to, from); err != nil {
			return err
		}
	}
}
