package oci

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/stretchr/testify/require"
)

func TestEachFormOfImageFileGivesTheSameFiles(t *testing.T) {
	wanted, other := imageOf(t, "a=1|b=2"), imageOf(t, "a=old")
	saved := func(tags map[string]*Image) []byte {
		images, content := map[name.Tag]v1.Image{}, &bytes.Buffer{}
		for text, image := range tags {
			tag, err := name.NewTag(text)
			require.NoError(t, err)
			images[tag] = image.layers
		}
		require.NoError(t, tarball.MultiWrite(images, content))
		return content.Bytes()
	}
	var zipped, laidOut, want bytes.Buffer
	zipper := gzip.NewWriter(&zipped)
	_, _ = zipper.Write(saved(map[string]*Image{"shop:1": wanted}))
	require.NoError(t, zipper.Close())
	on := func(image *Image, architecture string) mutate.IndexAddendum {
		return mutate.IndexAddendum{Add: image.layers, Descriptor: v1.Descriptor{Platform: &v1.Platform{OS: "linux", Architecture: architecture}}}
	}
	dir, entries := t.TempDir(), tar.NewWriter(&laidOut)
	_, err := layout.Write(dir, mutate.AppendManifests(empty.Index, mutate.IndexAddendum{Add: mutate.AppendManifests(empty.Index, on(other, "arm64"), on(wanted, "amd64"))}))
	require.NoError(t, err)
	require.NoError(t, entries.AddFS(os.DirFS(dir)))
	require.NoError(t, entries.Close())
	require.NoError(t, wanted.Pack(&want))

	pack := func(content []byte, to io.Writer) error {
		file := filepath.Join(t.TempDir(), "image")
		require.NoError(t, os.WriteFile(file, content, 0o600))
		image, err := Open(t.Context(), file)
		if err != nil {
			return err
		}
		defer image.Close()
		return image.Pack(to)
	}
	for form, content := range map[string][]byte{"gzip": zipped.Bytes(), "OCI": laidOut.Bytes(), "tags": saved(map[string]*Image{"shop:latest": wanted, "shop:1": other})} {
		var got bytes.Buffer
		require.NoError(t, pack(content, &got), form)
		require.Equal(t, want.Bytes(), got.Bytes(), form)
		require.Error(t, pack(content[:len(content)/2], io.Discard), form)
	}
	require.ErrorContains(t, pack(saved(map[string]*Image{"shop:2": wanted, "shop:1": other}), io.Discard), "docker save NAME:TAG")
}
