package image

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"tidewell/internal/pace"
)

// A transfer takes two round trips. Messages are a 64-bit length and bytes.
//
//	sender:   magic, content
//	receiver: recordsTag, the blocks that its hot files lack, the spans of blocks that its layers need
//	sender:   all those as a message each, packed as it has them
//	receiver: an empty message, once the image is durable
//
// Nodes with raw layers say packedTag instead, and the spans' blocks then go bare. Nodes that have hot files of S2
// send and expect the spans alone. The content is the same for all, and each keeps the blocks in its own form.
//
// Neither side can interrupt a blocked read or write: close the connection when ctx ends.

// A tag is no list of spans, by its length.
const packedTag, recordsTag = "packed", "records"

// Packing says which blocks a sender can send packed.
type Packing int

// The packings, oldest first.
const (
	PacksNone Packing = iota
	PacksHot
	PacksAll
)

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
	tag := string(request)
	if err == nil && (tag == packedTag || tag == recordsTag) {
		request, err = img.sendPacked(ctx, peer, w)
	}
	if err != nil {
		return err
	}
	lacking, ok := tableOf[span](request)
	if !ok {
		return errMalformed
	}
	progress := ProgressOf(ctx)
	for _, s := range lacking {
		progress.Expect(uint64(s.End - s.Start))
	}
	if tag == recordsTag {
		err = img.eachRecord(ctx, lacking, func(_ BlockID, record []byte) error {
			progress.Did(1)
			return queueMessage(w, record)
		})
	} else {
		err = img.eachPage(ctx, pace.Background, lacking, func(id BlockID, page []byte) error {
			progress.Did(1)
			sum := checksum(id, page)
			_, _ = w.Write(page) // a failure sticks
			_, err := w.Write(sum[:])
			return err
		})
	}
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
