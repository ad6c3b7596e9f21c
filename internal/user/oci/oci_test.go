package oci

import (
	"archive/tar"
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/stretchr/testify/require"

	"tidewell/internal/stack/bundle"
)

// imageOf makes layers, which | separates, of files a=text, folders a/, symbolic links a->b and hard links a=>b.
func imageOf(t *testing.T, layers string) *Image {
	image := empty.Image
	for entries := range strings.SplitSeq(layers, "|") {
		var content bytes.Buffer
		archive := tar.NewWriter(&content)
		for entry := range strings.FieldsSeq(entries) {
			name, text, _ := strings.Cut(entry, "=")
			header := &tar.Header{Name: name, Mode: 0o755, Size: int64(len(text))}
			for arrow, kind := range map[string]byte{"=>": tar.TypeLink, "->": tar.TypeSymlink} {
				if name, target, found := strings.Cut(entry, arrow); found {
					header = &tar.Header{Name: name, Typeflag: kind, Linkname: target}
				}
			}
			require.NoError(t, archive.WriteHeader(header))
			_, _ = io.WriteString(archive, text[:header.Size])
		}
		require.NoError(t, archive.Close())
		layer, err := tarball.LayerFromOpener(func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(content.Bytes())), nil })
		require.NoError(t, err)
		image, err = mutate.AppendLayers(image, layer)
		require.NoError(t, err)
	}
	return &Image{layers: image}
}

func TestLayersAreAppliedInOrder(t *testing.T) {
	for layers, want := range map[string]string{
		"a=old b=>a":                                     "a=old b=old",
		"z=old b=>z":                                     "b=old z=old",
		"a=old b=>a | a=new":                             "a=new b=old",
		"a=old b=>a c=>b | .wh.a":                        "b=old c=old",
		"a=old | b=>a":                                   "a=old b=old",
		"a=old | b=>/a | .wh.a":                          "b=old",
		"a=old | .wh.a a=new":                            "a=new",
		"a=old | a=new .wh.a":                            "a=new",
		"a=first a=second":                               "a=second",
		"d/a=1 | .wh.d | d/b=2":                          "d/b=2",
		"d/a=1 | .wh.d d/ d/b=2":                         "d/b=2",
		"d/a=1 d/e/f=2 | d/e/g=3 d/.wh..wh..opq":         "d/e/g=3",
		"d/a=1 | d/ d/b=2":                               "d/a=1 d/b=2",
		"d/a=1 | d=file":                                 "d=file",
		"d/a=1 | d=file | d/ d/b=2":                      "d/b=2",
		"usr/lib/a=1 lib->usr/lib | lib/b=2 lib/.wh.a":   "lib->usr/lib usr/lib/b=2",
		"run/ var/run->/run | var/run/pid=1":             "run/pid=1 var/run->/run",
		"e/a=1 d->e | d/ d/.wh..wh..opq d/b=2":           "d/b=2 e/a=1",
		"up->../../.. | up/a=1 ../b=2 /c=3 ./.wh.absent": "a=1 b=2 c=3 up->../../..",
		"a->nowhere b=>a":                                "a->nowhere b->nowhere",
	} {
		t.Run(layers, func(t *testing.T) {
			var packed bytes.Buffer
			dir := t.TempDir()
			require.NoError(t, imageOf(t, layers).Pack(&packed))
			require.NoError(t, bundle.Unpack(&packed, dir))
			var found []string
			require.NoError(t, fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
				if target, notLink := os.Readlink(filepath.Join(dir, name)); notLink == nil {
					found = append(found, name+"->"+target)
				} else if text, notFile := os.ReadFile(filepath.Join(dir, name)); notFile == nil {
					found = append(found, name+"="+string(text))
				}
				return err
			}))
			require.Equal(t, want, strings.Join(found, " "))
		})
	}
}

func TestImpossibleLayersAreRefused(t *testing.T) {
	for layers, want := range map[string]string{
		"a=>missing":       "which is no file",
		"d/ a=>d":          "which is no file",
		"a=file | a/b=1":   "is not a folder",
		"a->b b->a | a/c=": "is not a folder",
	} {
		require.ErrorContains(t, imageOf(t, layers).Pack(io.Discard), want, layers)
	}
}

func TestADeepPathIsRefusedBeforeItIsBuilt(t *testing.T) {
	deep := strings.Repeat("a/", 100)
	for _, layers := range []string{strings.Repeat(deep, 30) + "x=1", deep + " l->" + deep + " l/" + deep + "x=1"} {
		require.ErrorContains(t, imageOf(t, layers).Pack(io.Discard), "folders deep")
	}
}

func TestADamagedImageFileIsRefused(t *testing.T) {
	image, err := mutate.Config(imageOf(t, "conf=price100").layers, v1.Config{Cmd: []string{"serve100"}})
	require.NoError(t, err)
	layers, _ := image.Layers()
	stream, _ := layers[0].Uncompressed()
	layer, _ := io.ReadAll(stream)
	config, _ := image.RawConfigFile()
	digest, _ := image.ConfigName()
	var saved bytes.Buffer
	archive := tar.NewWriter(&saved)
	manifest := []byte(`[{"Config":"` + digest.Hex + `.json","Layers":["layer.tar"]}]`)
	for name, content := range map[string][]byte{"layer.tar": layer, digest.Hex + ".json": config, "manifest.json": manifest} {
		require.NoError(t, archive.WriteHeader(&tar.Header{Name: name, Size: int64(len(content))}))
		_, _ = archive.Write(content)
	}
	require.NoError(t, archive.Close())
	for word, want := range map[string]error{"price": errDamaged, "serve": errDamaged, "neither": nil} {
		path := filepath.Join(t.TempDir(), "image.tar")
		require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(saved.Bytes(), []byte(word+"100"), []byte(word+"000")), 0o600))
		opened, err := Open(t.Context(), path)
		if err == nil {
			err = opened.Pack(io.Discard)
		}
		require.ErrorIs(t, err, want, word)
	}
}

func TestFilesThatASandboxCoversAreCopiedRefusedOrGivenUp(t *testing.T) {
	var many []string
	for i := range 257 {
		many = append(many, fmt.Sprintf("tmp/%d=", i))
	}
	for layers, folder := range map[string]string{
		"data/seeds/a=1 run/a=1 etc/a=1":        "/data",
		"data=seed":                             "/data",
		"tmp=seed":                              "/tmp",
		"data/empty=":                           "/data",
		"srv/a=1 data->/srv":                    "/data",
		"srv/a=1 tmp->/srv":                     "/tmp",
		"tmp/a=" + strings.Repeat("x", 1<<20+1): "/tmp",
		strings.Join(many, " "):                 "/tmp",
	} {
		image := imageOf(t, layers)
		require.ErrorContains(t, image.Pack(io.Discard), "--hide "+folder)
		image.Hide = []string{folder}
		require.NoError(t, image.Pack(io.Discard))
		require.False(t, image.SeedsTmp)
	}
	image := imageOf(t, strings.Join(many[1:], " "))
	require.NoError(t, image.Pack(io.Discard))
	require.True(t, image.SeedsTmp)
}

func TestALinkedEtcBecomesAFolderWithTheSameFiles(t *testing.T) {
	var archive bytes.Buffer
	require.NoError(t, imageOf(t, "static/etc/motd=hello etc->static/etc var/run/a=1 run->/var/run/").Pack(&archive))
	dir := t.TempDir()
	require.NoError(t, bundle.Unpack(&archive, dir))
	for name, want := range map[string]string{"etc/motd": "/static/etc/motd", "run/a": "/var/run/a"} {
		target, err := os.Readlink(filepath.Join(dir, name))
		require.NoError(t, err)
		require.Equal(t, want, target)
	}
}

func TestAWorkingFolderThatIsInNoLayerIsMade(t *testing.T) {
	image := imageOf(t, "var/a=1 srv->/var")
	for workDir, want := range map[string]string{"/home/app": "home/app", "app/": "app", "/srv/site": "var/site"} {
		var archive bytes.Buffer
		dir := t.TempDir()
		image.WorkDir = workDir
		require.NoError(t, image.Pack(&archive))
		require.NoError(t, bundle.Unpack(&archive, dir))
		require.DirExists(t, filepath.Join(dir, want))
	}
	image.WorkDir = "/var/a"
	require.ErrorContains(t, image.Pack(io.Discard), "WORKDIR")
}
