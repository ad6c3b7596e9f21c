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
//	receiver: the spans of blocks that it lacks
//	sender:   those blocks, bare
//	receiver: an empty message, once the image is durable
//
// Neither side can interrupt a blocked read or write: close the connection when ctx ends.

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
	w := bufio.NewWriterSize(peer, writeBytes)
	if err := writeMessages(w, []byte(magic), img.encoded); err != nil {
		return err
	}
	request, err := readMessage(peer)
	if err != nil {
		return err
	}
	lacking, ok := tableOf[span](request)
	if !ok {
		return errors.New("the peer's list of blocks is malformed")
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

// Receive copies the image into dir, asking only for the blocks that dir's newest image lacks.
// Prune and Compact the folder afterwards, as after a save.
func Receive(ctx context.Context, peer io.ReadWriter, dir string, ref Ref, opts Options) error {
	if err := receive(ctx, peer, dir, ref, opts); err != nil {
		return fmt.Errorf("receive image: %w", err)
	}
	return nil
}

func receive(ctx context.Context, peer io.ReadWriter, dir string, ref Ref, opts Options) error {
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
	for _, suffix := range []string{manifestSuffix, hotSuffix} {
		_ = os.Remove(filepath.Join(dir, ref.Name+suffix)) // what a crash or damage left
	}

	lacking := content.liveBlocks()
	base := openNewest(dir, opts)
	if base != nil {
		defer base.Close()
		_, lacking = base.placement.split(lacking)
	}
	w, err := NewWriter(ctx, dir, base, opts)
	if err != nil {
		return err
	}
	defer w.Close()
	if err := writeMessages(reply, tableBytes(lacking)); err != nil {
		return err
	}
	if err := w.receiveBlocks(peer, lacking, slices.Concat(content.listHotPieces()...)); err != nil {
		return err
	}
	if err := w.commit(ref, &content, encoded); err != nil {
		if base != nil && errors.Is(err, ErrUnusable) {
			// A damaged base would fail every later transfer too.
			_ = os.Remove(base.folder.path(base.ref.Name + manifestSuffix))
		}
		return err
	}
	return writeMessages(reply, nil)
}

func (w *Writer) receiveBlocks(peer io.Reader, spans []span, hotIDs []BlockID) error {
	hot := map[BlockID]bool{}
	for _, id := range hotIDs {
		hot[id] = true
	}
	var total int64
	for _, s := range spans {
		total += int64(s.End-s.Start) * blockBytes
	}
	r := bufio.NewReaderSize(io.LimitReader(peer, total), writeBytes)
	block := make([]byte, blockBytes)
	for _, s := range spans {
		for id := s.Start; id < s.End; id++ {
			if _, err := io.ReadFull(r, block); err != nil {
				return err
			}
			if !intact(id, block) {
				return fmt.Errorf("block %x arrived damaged", id)
			}
			if hot[id] {
				w.Offer(id, block[:PageSize])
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
		_, _ = w.Write(binary.LittleEndian.AppendUint64(nil, uint64(len(m)))) // a failure sticks
		_, _ = w.Write(m)
	}
	return w.Flush()
}

// readMessage takes memory as the bytes come, not as the length claims.
func readMessage(r io.Reader) ([]byte, error) {
	var size uint64
	if err := binary.Read(r, binary.LittleEndian, &size); err != nil {
		return nil, err
	}
	if size > maxManifestBytes {
		return nil, fmt.Errorf("a message of %d bytes is too long", size)
	}
	var b bytes.Buffer
	_, err := io.CopyN(&b, r, int64(size))
	return b.Bytes(), err
}
