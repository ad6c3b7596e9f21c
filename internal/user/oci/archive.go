package oci

import (
	"archive/tar"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/partial"
	"github.com/google/go-containerregistry/pkg/v1/types"

	"tidewell/internal/user/compressed"
)

// archive is a file from `docker save`, or an OCI layout in one. The library reads neither in all its forms.
type archive struct {
	files map[string]*io.SectionReader
	links map[string]string
}

// savedImage is one image in an archive, with the names of its files. It has the fields of an entry in manifest.json.
type savedImage struct {
	Config   string
	RepoTags []string
	Layers   []string

	archive *archive
	config  []byte
	parsed  *v1.ConfigFile
}

func (i *Image) openArchive(name string) (v1.Image, error) {
	file, err := os.Open(name)
	if err != nil {
		return nil, err
	}
	i.opened = append(i.opened, file)
	if _, err := tar.NewReader(io.NewSectionReader(file, 0, 1<<20)).Next(); err != nil { // it is compressed, or a pipe
		content, err := compressed.Read(file)
		if err != nil {
			return nil, err
		} else if file, err = i.newSpool(); err != nil {
			return nil, err
		} else if _, err := io.Copy(file, content); err != nil {
			return nil, err
		}
	}
	a, err := indexArchive(file)
	if err != nil {
		return nil, fmt.Errorf("it is no whole archive from `docker save`: %w", err)
	}
	image, err := a.choose()
	if err != nil {
		return nil, err
	}
	return partial.UncompressedToImage(image)
}

func indexArchive(file *os.File) (*archive, error) {
	const endless = 1 << 62
	a, content := &archive{files: map[string]*io.SectionReader{}, links: map[string]string{}}, io.NewSectionReader(file, 0, endless)
	for entries := tar.NewReader(content); ; {
		header, err := entries.Next()
		if errors.Is(err, io.EOF) {
			return a, nil
		} else if err != nil {
			return nil, err
		}
		switch name := path.Clean(header.Name); header.Typeflag {
		case tar.TypeReg:
			at, _ := content.Seek(0, io.SeekCurrent) // which cannot fail
			a.files[name] = io.NewSectionReader(file, at, header.Size)
		case tar.TypeSymlink:
			a.links[name] = path.Join(path.Dir(name), header.Linkname)
		case tar.TypeLink:
			a.links[name] = path.Clean(header.Linkname)
		}
	}
}

func (a *archive) open(name string) (io.Reader, error) {
	name = path.Clean(name)
	for hops := 0; a.links[name] != "" && hops < maxLinkHops; hops++ {
		name = a.links[name]
	}
	if file := a.files[name]; file != nil {
		return io.NewSectionReader(file, 0, file.Size()), nil
	}
	return nil, fmt.Errorf("it lacks %.200s: save the image again, with `docker save`", name)
}

// digestInName finds the digest that a file is named by.
var digestInName = regexp.MustCompile(`[0-9a-f]{64}`)

func (a *archive) readJSON(name string, into any) (text []byte, _ error) {
	const maxBytes = 16 << 20
	file, err := a.open(name)
	if err == nil {
		text, err = io.ReadAll(io.LimitReader(file, maxBytes))
	}
	if err != nil {
		return nil, err
	}
	sum, _, _ := v1.SHA256(bytes.NewReader(text)) // which cannot fail
	if named := digestInName.FindString(name); named != "" && named != sum.Hex {
		return nil, errDamaged
	}
	return text, json.Unmarshal(text, into)
}

func (a *archive) list() (images []*savedImage, err error) {
	const layoutIndex = "index.json"
	if a.files["manifest.json"] == nil && a.files[layoutIndex] != nil {
		return a.listLayout(layoutIndex, nil, 0)
	}
	_, err = a.readJSON("manifest.json", &images)
	return slices.DeleteFunc(images, func(image *savedImage) bool { return image == nil }), err
}

// listLayout returns the images that an OCI index or manifest leads to.
func (a *archive) listLayout(name string, tags []string, depth int) (images []*savedImage, _ error) {
	const maxDepth, maxEntries = 3, 100
	var node struct {
		Manifests, Layers []v1.Descriptor
		Config            v1.Descriptor
	}
	blob := func(d v1.Descriptor) string { return path.Join("blobs", d.Digest.Algorithm, d.Digest.Hex) }
	if _, err := a.readJSON(name, &node); err != nil {
		return nil, err
	} else if node.Config.Digest.Hex != "" {
		image := &savedImage{Config: blob(node.Config), RepoTags: tags}
		for _, layer := range node.Layers {
			image.Layers = append(image.Layers, blob(layer))
		}
		return []*savedImage{image}, nil
	} else if depth == maxDepth || len(node.Manifests) > maxEntries {
		return nil, errors.New("its index is too large: save one image")
	}
	for _, entry := range node.Manifests {
		if entry.Platform != nil && !entry.Platform.Satisfies(platform) && len(node.Manifests) > 1 {
			continue
		}
		found, err := a.listLayout(blob(entry), append(slices.Clip(tags), strings.Fields(entry.Annotations["org.opencontainers.image.ref.name"])...), depth+1)
		if err != nil {
			return nil, err
		}
		images = append(images, found...)
	}
	return images, nil
}

// choose takes the only image, or else the one that Docker would run without a tag.
func (a *archive) choose() (*savedImage, error) {
	all, err := a.list()
	if err != nil {
		return nil, err
	}
	images := all
	isLatest := func(tag string) bool { return tag == "latest" || strings.HasSuffix(tag, ":latest") }
	isOther := func(image *savedImage) bool { return image.Config != images[0].Config }
	if slices.ContainsFunc(all, isOther) {
		images = slices.DeleteFunc(slices.Clone(all), func(image *savedImage) bool { return !slices.ContainsFunc(image.RepoTags, isLatest) })
	}
	if len(all) == 0 {
		return nil, fmt.Errorf("it has no image for %s", platform)
	} else if len(images) == 0 || slices.ContainsFunc(images, isOther) {
		return nil, fmt.Errorf("it has %d images, and not just one is tagged latest: save one, by `docker save NAME:TAG`", len(all))
	}
	image := images[0]
	image.archive, image.parsed = a, &v1.ConfigFile{}
	if image.config, err = a.readJSON(image.Config, image.parsed); err == nil && len(image.parsed.RootFS.DiffIDs) != len(image.Layers) {
		err = errDamaged
	}
	return image, err
}

func (s *savedImage) RawConfigFile() ([]byte, error)      { return s.config, nil }
func (s *savedImage) MediaType() (types.MediaType, error) { return types.DockerManifestSchema2, nil }

func (s *savedImage) LayerByDiffID(id v1.Hash) (partial.UncompressedLayer, error) {
	at := slices.Index(s.parsed.RootFS.DiffIDs, id)
	if at < 0 {
		return nil, errDamaged
	}
	return savedLayer{s.archive, s.Layers[at], id}, nil
}

type savedLayer struct {
	archive *archive
	name    string
	id      v1.Hash
}

func (l savedLayer) DiffID() (v1.Hash, error)            { return l.id, nil }
func (l savedLayer) MediaType() (types.MediaType, error) { return types.DockerLayer, nil }

func (l savedLayer) Uncompressed() (io.ReadCloser, error) {
	file, err := l.archive.open(l.name)
	if err == nil {
		file, err = compressed.Read(file)
	}
	return io.NopCloser(file), err
}
