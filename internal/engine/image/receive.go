package image

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// Receive copies the image into dir, asking only for the blocks that dir's newest image lacks.
// Prune and Compact the folder afterwards, as after a save.
func Receive(ctx context.Context, peer io.ReadWriter, sender Packing, dir string, ref Ref, opts Options) error {
	if err := receive(ctx, peer, sender, dir, ref, opts); err != nil {
		return fmt.Errorf("receive image: %w", err)
	}
	return nil
}

func receive(ctx context.Context, peer io.ReadWriter, sender Packing, dir string, ref Ref, opts Options) error {
	if !isName(ref.Name) {
		return fmt.Errorf("%q is not the name of an image", ref.Name)
	}
	if version, err := readMessage(peer); err != nil {
		return err
	} else if string(version) != magic {
		return errors.New("the peer uses another image format")
	}
	encoded, err := readMessage(peer)
	if err != nil {
		return err
	}
	content, err := decodeContent(encoded, ref)
	if err != nil {
		return err
	}
	reply := bufio.NewWriter(peer)
	if err := check(dir, ref); err == nil {
		return writeMessages(reply, nil, nil)
	} else if !errors.Is(err, ErrUnusable) {
		return err
	}
	_ = os.Remove(filepath.Join(dir, ref.Name+manifestSuffix)) // what a crash or damage left

	base := openNewest(dir, opts)
	if base != nil {
		defer base.Close()
	}
	w, err := NewWriter(ctx, dir, base, opts)
	if err != nil {
		return err
	}
	defer w.Close()
	if content.IsDraft() {
		if err := w.markAsDraft(ref.Name); err != nil {
			return err
		}
	}
	blocks := listBlocks(&content)
	packed, bare := base.lacks(blocks.live, slices.Concat(blocks.pieces...))
	switch sender {
	case PacksAll:
		err = writeMessages(reply, []byte(recordsTag), tableBytes(packed), tableBytes(bare))
	case PacksHot:
		err = writeMessages(reply, []byte(packedTag), tableBytes(packed), tableBytes(bare))
	default:
		bare = merge(slices.Concat(bare, spansOf(packed)))
		err = writeMessages(reply, tableBytes(bare))
	}
	if err != nil {
		return err
	}
	if err := w.receiveBlocks(peer, sender, packed, bare); err != nil {
		return err
	}
	if err := w.commit(ref, blocks, encoded); err != nil {
		if base != nil && errors.Is(err, ErrUnusable) {
			// A damaged base would fail every later transfer too.
			_ = os.Remove(base.folder.path(base.ref.Name + manifestSuffix))
		}
		return err
	}
	return writeMessages(reply, nil)
}

// lacks returns what a receiver that has img, which may be nil, needs for its hot files and for its layers.
func (img *Image) lacks(live []span, hot []BlockID) (packed []BlockID, bare []span) {
	var held []run
	if img != nil {
		held, bare = img.placement.split(live)
	}
	if len(held) == 0 { // as a first save does, it puts every block beside its neighbours
		return hot, live
	}
	for _, id := range hot {
		if !img.hot.has(id) {
			packed = append(packed, id)
		}
	}
	return packed, without(bare, spansOf(slices.Concat(hot, img.hot.placed())))
}

func (w *Writer) receiveBlocks(peer io.Reader, sender Packing, packed []BlockID, bare []span) error {
	r := bufio.NewReaderSize(peer, streamBytes) // nothing follows the blocks
	toPack := map[BlockID]bool{}
	room, page := make([]byte, blockBytes), make([]byte, PageSize)
	next := func(id BlockID, isPacked bool) (record []byte, err error) {
		size := uint64(blockBytes)
		if isPacked {
			size, err = readSize(r, blockBytes)
		}
		if err == nil {
			_, err = io.ReadFull(r, room[:size])
		}
		if err != nil {
			return nil, err
		} else if !w.out.packer.unpack(page, id, room[:size]) {
			return nil, fmt.Errorf("block %x arrived damaged", id)
		}
		return room[:size], nil
	}
	for _, id := range packed {
		if sender == PacksNone {
			toPack[id] = true
			continue
		}
		record, err := next(id, true)
		if err != nil {
			return err
		}
		w.fresh.keep(id, func(b []byte) []byte { return append(b, record...) })
	}
	for _, s := range bare {
		for id := s.Start; id < s.End; id++ {
			record, err := next(id, sender == PacksAll)
			if err != nil {
				return err
			}
			if toPack[id] {
				w.fresh.pack(id, page)
			}
			if w.base != nil {
				if _, inLayer := w.base.placement.locate(id); inLayer {
					continue
				}
			}
			if err := w.out.addRecord(id, record); err != nil {
				return err
			}
		}
	}
	return nil
}

// openNewest returns dir's last written image, or nil. Any image is a safe
// base, as a block is checked against its ID when it is read.
func openNewest(dir string, opts Options) *Image {
	entries, _ := os.ReadDir(dir)
	var newest string
	var newestTime time.Time
	for _, e := range entries {
		name, ok := strings.CutSuffix(e.Name(), manifestSuffix)
		if info, err := e.Info(); ok && err == nil && info.ModTime().After(newestTime) {
			newest, newestTime = name, info.ModTime()
		}
	}
	ref, err := refOf(dir, newest)
	if err != nil {
		return nil
	}
	img, _ := Open(dir, ref, opts)
	return img
}

// refOf trusts the manifest of that name, so its Ref is not one to wake from.
func refOf(dir, name string) (Ref, error) {
	m, err := readManifest(filepath.Join(dir, name+manifestSuffix))
	if err != nil {
		return Ref{}, err
	}
	return Ref{Name: name, Digest: digest(m.content)}, nil
}
