package image

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

const (
	// magic ends in the version of the content and the blocks, which is all that a transfer has.
	magic = "tidewell image 1"
	// packedMagic is for a manifest whose layers are packed. A release that knows only raw ones refuses it.
	packedMagic      = "tidewell image 2"
	maxManifestBytes = 1 << 30
)

type manifest struct {
	content   []byte
	placement placement
	fileBytes int
}

func encodeManifest(content []byte, p placement) []byte {
	placed := appendSections(nil, tableBytes(p.layers), tableBytes(p.runs), tableBytes(p.s2Ends), tableBytes(p.hotFiles), tableBytes(p.hotPlaces))
	for _, x := range p.indexes {
		placed = appendSections(placed, tableBytes(x.sizes))
	}
	sum := digest(placed)
	return appendSections(nil, []byte(packedMagic), content, placed, sum[:])
}

func readManifest(path string) (manifest, error) {
	b, err := readWhole(path, maxManifestBytes)
	if err != nil {
		return manifest{}, err
	}
	m, err := decodeManifest(b)
	if err != nil {
		return manifest{}, fmt.Errorf("read %s: %w", path, err)
	}
	return m, nil
}

// decodeManifest returns a view of b. The content is checked by decodeContent.
func decodeManifest(b []byte) (manifest, error) {
	r := sectionReader{rest: b}
	version := string(r.next())
	if version != magic && version != packedMagic {
		return manifest{}, errors.New("not an image in this version's format")
	}
	content, placed, sum := r.next(), r.next(), r.next()
	if want := digest(placed); r.err != nil || !bytes.Equal(sum, want[:]) {
		return manifest{}, errors.New("manifest is damaged")
	}
	r = sectionReader{rest: placed}
	p := placement{layers: nextTable[layer](&r), runs: nextTable[run](&r)}
	if p.s2Ends = nextTable[uint64](&r); len(r.rest) > 0 {
		p.hotFiles, p.hotPlaces = nextTable[hotFile](&r), nextTable[hotPlace](&r)
	}
	if err := p.check(); err != nil {
		return manifest{}, err
	}
	for _, l := range p.layers {
		sizes := rawIndex(l.Slots)
		if version == packedMagic {
			sizes = nextTable[uint16](&r)
		}
		x, err := newLayerIndex(sizes, l.Slots)
		if err != nil {
			return manifest{}, err
		}
		p.indexes = append(p.indexes, x)
	}
	return manifest{content: content, placement: p, fileBytes: len(b)}, r.err
}

func appendSections(b []byte, sections ...[]byte) []byte {
	size := 0
	for _, s := range sections {
		size += 8 + roundUp(len(s), 8)
	}
	b = slices.Grow(b, size)
	for _, s := range sections {
		b = binary.LittleEndian.AppendUint64(b, uint64(len(s)))
		b = append(b, s...)
		b = append(b, make([]byte, -len(s)&7)...)
	}
	return b
}

// sectionReader splits bytes into sections. After an error it returns empty ones.
type sectionReader struct {
	rest []byte
	err  error
}

func (r *sectionReader) next() []byte {
	if r.err == nil && len(r.rest) >= 8 {
		size, body := binary.LittleEndian.Uint64(r.rest), r.rest[8:]
		if size <= uint64(len(body)&^7) {
			r.rest = body[(size+7)&^7:]
			return body[:size:size]
		}
	}
	r.err = errors.New("manifest is cut short")
	return nil
}

func nextTable[Row row](r *sectionReader) []Row {
	rows, ok := tableOf[Row](r.next())
	if !ok {
		r.err = errors.New("manifest has a partial row")
	}
	return rows
}
