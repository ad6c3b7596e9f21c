package peer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
)

// MaxPayloadBytes caps one message, request or reply. Use a stream for more.
const MaxPayloadBytes = 64 << 20

// A frame is the unit on a shared connection. TLS guards its integrity, and the
// handshake settles its version.
//
//	kind u8 | name length u8 | body length u32 | call u64 | name | body
type frame struct {
	kind frameKind
	call uint64
	name string
	body []byte
}

const frameHeaderBytes = 14

type frameKind byte

const (
	kindMessage frameKind = iota + 1
	kindRequest
	kindReply
	kindFailure // a reply that holds a RemoteError
	kindCancel
	kindPiece // of a bulk message
	kindPing
	kindPong
	kindBye // the sender awaits nothing and will start nothing more here
)

var errTooLarge = errors.New("frame too large")

func (f frame) checkSize() error {
	if len(f.body) > MaxPayloadBytes || len(f.name) > math.MaxUint8 {
		return fmt.Errorf("%w: %q has %d bytes, the limit is %d", errTooLarge, f.name, len(f.body), MaxPayloadBytes)
	}
	return nil
}

// appendHead appends all of the frame but its body.
func (f frame) appendHead(b []byte) []byte {
	b = append(b, byte(f.kind), byte(len(f.name)))
	b = binary.BigEndian.AppendUint32(b, uint32(len(f.body)))
	b = binary.BigEndian.AppendUint64(b, f.call)
	return append(b, f.name...)
}

func readFrame(r io.Reader) (frame, error) {
	var head [frameHeaderBytes]byte
	if _, err := io.ReadFull(r, head[:]); err != nil {
		return frame{}, err
	}
	f := frame{kind: frameKind(head[0]), call: binary.BigEndian.Uint64(head[6:])}
	nameBytes, bodyBytes := int(head[1]), int(binary.BigEndian.Uint32(head[2:]))
	if f.kind < kindMessage || f.kind > kindBye {
		return frame{}, fmt.Errorf("unknown frame kind %d", f.kind)
	}
	if bodyBytes > MaxPayloadBytes {
		return frame{}, errTooLarge
	}
	rest := make([]byte, nameBytes+bodyBytes)
	if _, err := io.ReadFull(r, rest); err != nil {
		return frame{}, err
	}
	f.name, f.body = string(rest[:nameBytes]), rest[nameBytes:]
	return f, nil
}
