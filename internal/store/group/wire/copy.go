package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/fxamacker/cbor/v2"
	"github.com/zeebo/xxh3"

	"tidewell/internal/peer"
)

// A copy of a replica travels on a stream of its own. The receiver sends one
// section, a CopyRequest. The donor sends three: its answer, its log, and its
// machine's snapshot or diff. A section is a run of pieces (length u32, XXH3 u64,
// bytes), and ends with an empty piece.

// The answers. Any other is the text of a refusal, and nothing follows it.
const (
	SendingCopy = ""
	SendingDiff = "\x00diff"
)

// MaxPieceBytes is the most that one piece of a section holds.
const MaxPieceBytes = 256 << 10

const piecePrefixBytes = 12

// CopyRequest asks for a copy of a replica.
type CopyRequest struct {
	Version int     `cbor:"1,keyasint"`
	Group   string  `cbor:"2,keyasint"`
	For     peer.ID `cbor:"3,keyasint"`
	// Since, if set, is the last record in the receiver's machine, and lets the donor send a diff.
	Since uint64 `cbor:"4,keyasint,omitempty"`
	// ReadsHistory is not set by earlier releases, which refuse a log that has one.
	ReadsHistory bool `cbor:"5,keyasint,omitempty"`
}

// WriteCopyRequest begins a copy.
func WriteCopyRequest(w io.Writer, request CopyRequest) error {
	request.Version = version
	data, err := cbor.Marshal(request)
	if err != nil {
		return err
	}
	return WriteSection(w, bytes.NewReader(data))
}

// ReadCopyRequest reverses WriteCopyRequest.
func ReadCopyRequest(r io.Reader) (request CopyRequest, err error) {
	data, err := ReadSection(r, 1024)
	if err == nil {
		err = cbor.Unmarshal(data, &request)
	}
	if err == nil && request.Version != version {
		err = fmt.Errorf("request is of version %d, not %d", request.Version, version)
	}
	return request, err
}

// WriteSection sends all of data as one section.
func WriteSection(w io.Writer, data io.WriterTo) error {
	section := &sectionWriter{w: w, piece: make([]byte, piecePrefixBytes)}
	if _, err := data.WriteTo(section); err != nil {
		return err
	}
	if len(section.piece) > piecePrefixBytes {
		if err := section.flush(); err != nil {
			return err
		}
	}
	return section.flush()
}

type sectionWriter struct {
	w     io.Writer
	piece []byte
}

func (s *sectionWriter) Write(p []byte) (written int, err error) {
	for written < len(p) {
		n := min(len(p)-written, piecePrefixBytes+MaxPieceBytes-len(s.piece))
		s.piece = append(s.piece, p[written:written+n]...)
		written += n
		if len(s.piece) == piecePrefixBytes+MaxPieceBytes {
			if err := s.flush(); err != nil {
				return written, err
			}
		}
	}
	return written, nil
}

func (s *sectionWriter) flush() error {
	body := s.piece[piecePrefixBytes:]
	binary.LittleEndian.PutUint32(s.piece, uint32(len(body)))
	binary.LittleEndian.PutUint64(s.piece[4:], xxh3.Hash(body))
	_, err := s.w.Write(s.piece)
	s.piece = s.piece[:piecePrefixBytes]
	return err
}

// ReadSection returns a whole section of at most limitBytes.
func ReadSection(r io.Reader, limitBytes int64) ([]byte, error) {
	data, err := io.ReadAll(io.LimitReader(Section(r), limitBytes+1))
	if err == nil && int64(len(data)) > limitBytes {
		err = fmt.Errorf("section is longer than %d bytes", limitBytes)
	}
	return data, err
}

// Section returns a reader of the next section. It yields only verified bytes,
// and io.EOF only at the section's true end.
func Section(r io.Reader) io.Reader { return &sectionReader{r: r} }

type sectionReader struct {
	r           io.Reader
	buf, unread []byte
	err         error
}

func (s *sectionReader) Read(p []byte) (int, error) {
	if len(s.unread) == 0 && s.err == nil {
		s.unread, s.err = s.nextPiece()
	}
	n := copy(p, s.unread)
	s.unread = s.unread[n:]
	return n, s.err
}

func (s *sectionReader) nextPiece() ([]byte, error) {
	var prefix [piecePrefixBytes]byte
	if err := s.fill(prefix[:]); err != nil {
		return nil, err
	}
	length := int(binary.LittleEndian.Uint32(prefix[:]))
	if length > MaxPieceBytes {
		return nil, fmt.Errorf("piece of %d bytes is too long", length)
	}
	if length > len(s.buf) {
		s.buf = make([]byte, length)
	}
	if err := s.fill(s.buf[:length]); err != nil {
		return nil, err
	}
	if xxh3.Hash(s.buf[:length]) != binary.LittleEndian.Uint64(prefix[4:]) {
		return nil, errors.New("piece fails its checksum")
	}
	if length == 0 {
		return nil, io.EOF
	}
	return s.buf[:length], nil
}

// errCutShort is neither io.EOF nor io.ErrUnexpectedEOF, which a machine might take for an end.
var errCutShort = errors.New("stream was cut short")

func (s *sectionReader) fill(p []byte) error {
	_, err := io.ReadFull(s.r, p)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return errCutShort
	}
	return err
}
