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
	"github.com/google/go-containerregistry/pkg/v1/tarball"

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
	// SeedsTmp says, after Pack, that the app needs a copy of the image's /tmp.
	SeedsTmp bool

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
		return openFile(source)
	}
	ref, err := name.ParseReference(source)
	if err != nil {
		return nil, fmt.Errorf("give a file from `docker save` or REGISTRY/NAME:TAG: %w", err)
	}
	return remote.Image(ref, remote.WithContext(ctx), remote.WithPlatform(platform), remote.WithAuthFromKeychain(authn.DefaultKeychain))
}

// digestInName finds the digest that `docker save` names a configuration by.
var digestInName = regexp.MustCompile(`[0-9a-f]{64}`)

func openFile(file string) (v1.Image, error) {
	open := func() (io.ReadCloser, error) { return os.Open(file) }
	image, err := tarball.Image(open, nil)
	if err != nil {
		return nil, err
	}
	manifest, err := tarball.LoadManifest(open)
	if err != nil {
		return nil, err
	}
	config, err := image.ConfigName()
	if named := digestInName.FindString(manifest[0].Config); err == nil && named != "" && named != config.Hex {
		err = errDamaged
	}
	return image, err
}

// Pack writes the image's flattened layers as a bundle archive.
func (i *Image) Pack(w io.Writer) error {
	layers, err := i.layers.Layers()
	if err != nil {
		return fmt.Errorf("list the image's layers: %w", err)
	}
	diffIDs, err := partial.DiffIDs(i.layers) // a layer of a file would compute its own
	if err != nil || len(diffIDs) != len(layers) {
		return fmt.Errorf("list the image's layers: %w", cmp.Or(err, errDamaged))
	}
	spool, err := os.CreateTemp("", "tidewell-image")
	if err != nil {
		return fmt.Errorf("unpack the image: %w", err)
	}
	defer spool.Close()
	if err := os.Remove(spool.Name()); err != nil {
		return fmt.Errorf("unpack the image: %w", err)
	}
	files := newTree(spool)
	for number, layer := range layers {
		if err := files.apply(layer, diffIDs[number]); err != nil {
			return fmt.Errorf("unpack layer %d of the image: %w", number+1, err)
		}
	}
	if err := i.checkData(files); err != nil {
		return err
	}
	if _, err := files.folder(path.Join("/", i.WorkDir), true); err != nil { // runtimes make it, so a builder need not
		return fmt.Errorf("make the image's WORKDIR: %w", err)
	}
	files.unlink("etc")
	files.unlink("run")
	if err := i.checkTmp(files); err != nil {
		return err
	}
	return bundle.Write(w, files.write)
}
