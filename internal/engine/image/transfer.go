package image

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"tidewell/internal/pace"
)

// A transfer takes two round trips. Messages are a 64-bit length and bytes.
//
//	sender:   magic, content
//	receiver: packedTag, the blocks that its hot files lack, the spans of blocks that its layers need
//	sender:   the former as a message each, packed as it has them; the latter bare
//	receiver: an empty message, once the image is durable
//
// Nodes that have hot files of S2 know nothing of packed blocks: they send and expect the spans alone.
//
// Neither side can interrupt a blocked read or write: close the connection when ctx ends.

// packedTag is no list of spans, by its length.
const packedTag = "packed"

const streamBytes = 64 << 10

var errMalformed = errors.New("the peer's list of blocks is malformed")

// Send offers the image to a Receive at the other end, and returns once that has it on disk.
func Send(ctx context.Context, peer io.ReadWriter, dir string, ref Ref, opts Options) error {
	img, err := Open(dir, ref, opts)
	if err == nil {
		defer img.Close()
		err = img.send(ctx, peer)
	}
	if err != nil {
		return fmt.Errorf("send image: %w", err)
	}
	return nil
}

func (img *Image) send(ctx context.Context, peer io.ReadWriter) error {
	w := bufio.NewWriterSize(peer, streamBytes)
	if err := writeMessages(w, []byte(magic), img.encoded); err != nil {
		return err
	}
	request, err := readMessage(peer)
	if err == nil && string(request) == packedTag {
		request, err = img.sendPacked(ctx, peer, w)
	}
	if err != nil {
		return err
	}
	lacking, ok := tableOf[span](request)
	if !ok {
		return errMalformed
	}
	err = img.eachPage(ctx, pace.Background, lacking, func(id BlockID, page []byte) error {
		sum := checksum(id, page)
		_, _ = w.Write(page) // a failure sticks
		_, err := w.Write(sum[:])
		return err
	})
	if err != nil {
		return err
	}
	if err := w.Flush(); err != nil {
		return err
	}
	_, err = readMessage(peer)
	return err
}

// sendPacked reads the rest of a request, sends what it wants packed, and returns its spans.
func (img *Image) sendPacked(ctx context.Context, peer io.Reader, w *bufio.Writer) (spans []byte, err error) {
	request, err := readMessage(peer)
	if err == nil {
		spans, err = readMessage(peer)
	}
	if err != nil {
		return nil, err
	}
	wanted, ok := tableOf[BlockID](request)
	if !ok {
		return nil, errMalformed
	}
	for ids := range slices.Chunk(wanted, MaxReadPages) {
		packed := newRecords(img.opts)
		err := packed.gather(ctx, ids, img, nil)
		for _, id := range ids {
			if err == nil {
				err = queueMessage(w, packed.byID[id])
			}
		}
		if packed.release(); err != nil {
			return nil, err
		}
	}
	return spans, nil
}

// Receive copies the image into dir, asking only for the blocks that dir's newest image lacks.
// senderPacks is false for a sender from before packed blocks. Prune and Compact the folder afterwards, as after a save.
func Receive(ctx context.Context, peer io.ReadWriter, senderPacks bool, dir string, ref Ref, opts Options) error {
	if err := receive(ctx, peer, senderPacks, dir, ref, opts); err != nil {
		return fmt.Errorf("receive image: %w", err)
	}
	return nil
}

func receive(ctx context.Context, peer io.ReadWriter, senderPacks bool, dir string, ref Ref, opts Options) error {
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
	if Has(dir, ref) {
		return writeMessages(reply, nil, nil)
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
	blocks := listBlocks(&content)
	packed, bare := base.lacks(blocks.live, slices.Concat(blocks.pieces...))
	if senderPacks {
		err = writeMessages(reply, []byte(packedTag), tableBytes(packed), tableBytes(bare))
	} else {
		bare = merge(slices.Concat(bare, spansOf(packed)))
		err = writeMessages(reply, tableBytes(bare))
	}
	if err != nil {
		return err
	}
	if err := w.receiveBlocks(peer, senderPacks, packed, bare); err != nil {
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

func (w *Writer) receiveBlocks(peer io.Reader, senderPacks bool, packed []BlockID, bare []span) error {
	r := bufio.NewReaderSize(peer, streamBytes) // nothing follows the blocks
	toPack := map[BlockID]bool{}
	block := make([]byte, blockBytes)
	for _, id := range packed {
		if !senderPacks {
			toPack[id] = true
			continue
		}
		size, err := readSize(r, blockBytes)
		if err == nil {
			_, err = io.ReadFull(r, block[:size])
		}
		if err != nil {
			return err
		}
		if !w.fresh.add(id, block[:size]) {
			return fmt.Errorf("block %x arrived damaged", id)
		}
	}
	for _, s := range bare {
		for id := s.Start; id < s.End; id++ {
			if _, err := io.ReadFull(r, block); err != nil {
				return err
			}
			if !intact(id, block) {
				return fmt.Errorf("block %x arrived damaged", id)
			}
			if toPack[id] {
				w.fresh.pack(id, block[:PageSize])
			}
			if w.base != nil {
				if _, inLayer := w.base.placement.locate(id); inLayer {
					continue
				}
			}
			if err := w.out.addBlock(id, block[:PageSize]); err != nil {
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
	m, err := readManifest(filepath.Join(dir, newest+manifestSuffix))
	if err != nil {
		return nil
	}
	img, _ := Open(dir, Ref{Name: newest, Digest: digest(m.content)}, opts)
	return img
}

func writeMessages(w *bufio.Writer, messages ...[]byte) error {
	for _, m := range messages {
		_ = queueMessage(w, m) // a failure sticks
	}
	return w.Flush()
}

func queueMessage(w *bufio.Writer, m []byte) error {
	_, _ = w.Write(binary.LittleEndian.AppendUint64(w.AvailableBuffer(), uint64(len(m)))) // a failure sticks
	_, err := w.Write(m)
	return err
}

func readSize(r io.Reader, most uint64) (size uint64, err error) {
	if err = binary.Read(r, binary.LittleEndian, &size); err == nil && size > most {
		return 0, fmt.Errorf("a message of %d bytes is too long", size)
	}
	return size, err
}

// readMessage takes memory as the bytes come, not as the length claims.
func readMessage(r io.Reader) ([]byte, error) {
	size, err := readSize(r, maxManifestBytes)
	if err != nil {
		return nil, err
	}
	b := bytes.NewBuffer(make([]byte, 0, min(size, writeBytes)+bytes.MinRead))
	_, err = io.CopyN(b, r, int64(size))
	return b.Bytes(), err
}
