package image

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
)

const (
	// magic ends in the version of the content and the blocks.
	magic            = "tidewell image 1"
	tidyTag          = "tidy"
	maxManifestBytes = 1 << 30
)

type manifest struct {
	content   []byte
	placement placement
	fileBytes int
}

// manifestSections returns what the manifest is made of.
func manifestSections(content []byte, p placement) [][]byte {
	tables := [][]byte{tableBytes(p.layers), tableBytes(p.runs), tableBytes(p.s2Ends), tableBytes(p.hotFiles), tableBytes(p.hotPlaces)}
	if p.tidy {
		tables = append(tables, []byte(tidyTag))
	}
	placed := joinSections(tables...)
	sum := digest(placed)
	return [][]byte{[]byte(magic), content, placed, sum[:]}
}

// peekManifest lends the manifest to use. A sleep looks at each several times, which would be much of its garbage.
func peekManifest(path string, use func(manifest) error) error {
	var lent Pages
	defer func() { lent.Release() }()
	m, err := readManifest(path, func(size int) []byte {
		if size > MaxReadPages*PageSize {
			return alignedBytes(size)
		}
		lent.reserve(size / PageSize)
		return lent.Bytes
	})
	if err != nil {
		return err
	}
	return use(m)
}

// readManifest returns a view of the aligned bytes that room gives it.
func readManifest(path string, room func(size int) []byte) (manifest, error) {
	f, size, err := openSized(path, 1, maxManifestBytes)
	if err != nil {
		return manifest{}, err
	}
	defer f.Close()
	b := room(size)
	if _, err := f.ReadAt(b, 0); err != nil {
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
	if string(r.next()) != magic {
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
		p.tidy = len(r.rest) > 0 && string(r.next()) == tidyTag
	}
	return manifest{content: content, placement: p, fileBytes: len(b)}, errors.Join(r.err, p.check())
}

func sectionsSize(sections [][]byte) (size int) {
	for _, s := range sections {
		size += 8 + roundUp(len(s), 8)
	}
	return size
}

func writeSections(write func([]byte), sections [][]byte) {
	var word [8]byte
	for _, s := range sections {
		write(binary.LittleEndian.AppendUint64(word[:0], uint64(len(s))))
		write(s)
		clear(word[:])
		write(word[:-len(s)&7])
	}
}

func joinSections(sections ...[]byte) []byte {
	joined := make([]byte, 0, sectionsSize(sections))
	writeSections(func(b []byte) { joined = append(joined, b...) }, sections)
	return joined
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
