package ledger

import (
	"encoding/binary"
	"errors"

	"tidewell/internal/app"
)

// Points are stored as one string of bytes, since every wake decodes them and CBOR would take too long.
// Each is seven varints (ID, time, version, the two volumes, and the lengths of its cause and label), and then those texts.
type Points []Point

var errBadPoints = errors.New("malformed list of points")

// MarshalBinary implements encoding.BinaryMarshaler.
func (ps Points) MarshalBinary() (packed []byte, _ error) {
	for _, p := range ps {
		for _, number := range []uint64{p.ID, uint64(p.UnixMS), uint64(p.Version), p.Data, p.DB, uint64(len(p.Cause)), uint64(len(p.Label))} {
			packed = binary.AppendUvarint(packed, number)
		}
		packed = append(append(packed, p.Cause...), p.Label...)
	}
	return packed, nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (ps *Points) UnmarshalBinary(packed []byte) error {
	const usualBytes = 20
	*ps = make(Points, 0, len(packed)/usualBytes)
	for text, at := string(packed), 0; at < len(packed); {
		var n [7]uint64
		for i := range n {
			var size int
			if n[i], size = binary.Uvarint(packed[at:]); size <= 0 {
				return errBadPoints
			}
			at += size
		}
		if left := uint64(len(packed) - at); n[5] > left || n[6] > left-n[5] {
			return errBadPoints
		}
		texts := text[at:][:n[5]+n[6]]
		at += len(texts)
		*ps = append(*ps, Point{ID: n[0], UnixMS: int64(n[1]), Version: int(n[2]), Data: n[3], DB: n[4], Cause: app.Cause(texts[:n[5]]), Label: texts[n[5]:]})
	}
	return nil
}
