// Package oci turns a container image into a bundle.
package oci

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/google/go-containerregistry/pkg/authn"
	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/partial"
	"github.com/google/go-containerregistry/pkg/v1/remote"

	"tidewell/internal/app"
	"tidewell/internal/stack/bundle"
)

var platform = v1.Platform{OS: "linux", Architecture: "amd64"}

var errDamaged = errors.New("its content does not match its digest: save or push the image again")

// Image is a container image and how it asks to be run.
type Image struct {
	Argv    []string // empty if the image names no command
	Env     map[string]string
	WorkDir string
	// Hide lists the folders whose files the app does without. Pack refuses any others that it would not see.
	Hide []string
	// Writable lists folders, as Folder has returned them, that Pack is to make.
	Writable []string
	// SeedsTmp says, after Pack, that the app needs a copy of the image's /tmp.
	SeedsTmp bool

	layers v1.Image
	config v1.Config
	files  *tree // nil until Flatten
	opened []io.Closer
	// relinked lists the folders that KeepPlaces has led into /data.
	relinked []string
}

// Open opens an archive if source is a file, and otherwise an image in a registry, with the credentials of `docker login`.
func Open(ctx context.Context, source string) (_ *Image, err error) {
	image := &Image{Env: map[string]string{}}
	defer func() {
		if err != nil {
			image.Close()
		}
	}()
	if image.layers, err = image.locate(ctx, source); err != nil {
		return nil, fmt.Errorf("open image %s: %w", source, err)
	}
	file, err := image.layers.ConfigFile()
	if err != nil {
		return nil, fmt.Errorf("read the configuration of image %s: %w", source, err)
	}
	if found := file.Platform(); found != nil && !found.Satisfies(platform) {
		return nil, fmt.Errorf("image %s is for %s: build it with --platform %s", source, found, platform)
	}
	config := file.Config
	image.Argv, image.WorkDir, image.config = slices.Concat(config.Entrypoint, config.Cmd), cmp.Or(config.WorkingDir, "/"), config
	for _, variable := range config.Env {
		key, value, _ := strings.Cut(variable, "=")
		image.Env[key] = value
	}
	return image, nil
}

func (i *Image) locate(ctx context.Context, source string) (v1.Image, error) {
	// A mistyped file name must not be looked up in a public registry.
	if info, err := os.Stat(source); err == nil && !info.IsDir() || archiveName.MatchString(source) {
		return i.openArchive(source)
	}
	ref, err := name.ParseReference(source)
	if err != nil {
		return nil, fmt.Errorf("give a file from `docker save` or REGISTRY/NAME:TAG: %w", err)
	}
	return remote.Image(ref, remote.WithContext(ctx), remote.WithPlatform(platform), remote.WithAuthFromKeychain(authn.DefaultKeychain))
}

var archiveName = regexp.MustCompile(`\.(tar(\.(gz|zst|xz|bz2))?|tgz)$`)

// Close frees the image's files.
func (i *Image) Close() {
	for _, file := range i.opened {
		_ = file.Close()
	}
}

// newSpool returns a file that is gone however this process ends.
func (i *Image) newSpool() (*os.File, error) {
	spool, err := os.CreateTemp("", "tidewell-image")
	if err != nil {
		return nil, err
	}
	i.opened = append(i.opened, spool)
	return spool, os.Remove(spool.Name())
}

// Flatten reads the layers, unless that is done.
func (i *Image) Flatten() error {
	if i.files != nil {
		return nil
	}
	layers, err := i.layers.Layers()
	if err != nil {
		return fmt.Errorf("list the image's layers: %w", err)
	}
	diffIDs, err := partial.DiffIDs(i.layers) // a layer of a file would compute its own
	if err != nil || len(diffIDs) != len(layers) {
		return fmt.Errorf("list the image's layers: %w", cmp.Or(err, errDamaged))
	}
	spool, err := i.newSpool()
	if err != nil {
		return fmt.Errorf("unpack the image: %w", err)
	}
	files := newTree(spool)
	for number, layer := range layers {
		if err := files.apply(layer, diffIDs[number]); err != nil {
			return fmt.Errorf("unpack layer %d of the image: %w", number+1, err)
		}
	}
	files.unlink("etc")
	files.unlink("run")
	if i.files = files; files.root.holdsPythonPackage("asyncpg") {
		i.Env[app.PlainDatabaseURL] = "1"
	}
	return nil
}

// Pack writes the image's flattened layers as a bundle archive.
func (i *Image) Pack(w io.Writer) error {
	if err := i.Flatten(); err != nil {
		return err
	}
	files := i.files
	if err := i.checkData(files); err != nil {
		return err
	}
	for _, folder := range i.Writable {
		if _, err := files.folder(folder, true); err != nil {
			return fmt.Errorf("make %s: %w", folder, err)
		}
	}
	if _, err := files.folder(path.Join("/", i.WorkDir), true); err != nil { // runtimes make it, so a builder need not
		return fmt.Errorf("make the image's WORKDIR: %w", err)
	}
	if err := i.checkTmp(files); err != nil {
		return err
	}
	return bundle.Write(w, files.write)
}
