// Package oci turns a container image into a bundle.
package oci

import (
	"archive/tar"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/google/go-containerregistry/pkg/authn"
	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/remote"
	"github.com/google/go-containerregistry/pkg/v1/tarball"

	"tidewell/internal/stack/bundle"
)

var platform = v1.Platform{OS: "linux", Architecture: "amd64"}

// Image is a container image and how it asks to be run.
type Image struct {
	Argv    []string // empty if the image names no command
	Env     map[string]string
	WorkDir string

	layers v1.Image
}

// Open opens a `docker save` archive if source is a file, and otherwise an image in
// a registry, with the credentials of `docker login`.
func Open(ctx context.Context, source string) (*Image, error) {
	layers, err := locate(ctx, source)
	if err != nil {
		return nil, fmt.Errorf("open image %s: %w", source, err)
	}
	file, err := layers.ConfigFile()
	if err != nil {
		return nil, fmt.Errorf("read the configuration of image %s: %w", source, err)
	}
	if found := file.Platform(); found != nil && !found.Satisfies(platform) {
		return nil, fmt.Errorf("image %s is for %s: build it with --platform %s", source, found, platform)
	}
	config := file.Config
	image := &Image{Argv: slices.Concat(config.Entrypoint, config.Cmd), Env: map[string]string{}, WorkDir: cmp.Or(config.WorkingDir, "/"), layers: layers}
	for _, variable := range config.Env {
		key, value, _ := strings.Cut(variable, "=")
		image.Env[key] = value
	}
	return image, nil
}

func locate(ctx context.Context, source string) (v1.Image, error) {
	// A mistyped file name must not be looked up in a public registry.
	if info, err := os.Stat(source); err == nil && !info.IsDir() || strings.HasSuffix(source, ".tar") {
		return tarball.ImageFromPath(source, nil)
	}
	ref, err := name.ParseReference(source)
	if err != nil {
		return nil, fmt.Errorf("give a file from `docker save` or REGISTRY/NAME:TAG: %w", err)
	}
	return remote.Image(ref, remote.WithContext(ctx), remote.WithPlatform(platform), remote.WithAuthFromKeychain(authn.DefaultKeychain))
}

// Pack writes the image's flattened layers as a bundle archive.
func (i *Image) Pack(w io.Writer) error {
	flat := mutate.Extract(i.layers)
	defer flat.Close()
	return bundle.Write(w, func(archive *tar.Writer) error {
		entries := tar.NewReader(flat)
		for {
			header, err := entries.Next()
			if errors.Is(err, io.EOF) {
				_, err = io.Copy(io.Discard, flat) // a failed layer shows only after the end marker
				return err
			}
			if err != nil {
				return err
			}
			header.Name = "./" + header.Name // some builders write absolute names
			if header.Typeflag == tar.TypeLink {
				header.Linkname = "./" + header.Linkname
			}
			header.Format = tar.FormatPAX
			if err := archive.WriteHeader(header); err != nil {
				return err
			}
			if _, err := io.Copy(archive, entries); err != nil {
				return err
			}
		}
	})
}
