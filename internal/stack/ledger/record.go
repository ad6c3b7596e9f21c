// Package ledger is a stack's log: the records that order ownership, data and
// images, the state that every replica derives from them, and the owner's end of it.
//
// A record is a header and a body:
//
//	level u8 | kind u8 | part u8 | epoch u64 | sequence u64 | body
//
// Integers are big-endian. The body of a write is a volume batch; any other is CBOR.
// The oldest level is stored as 1. A record that is accepted raises the stack to its level.
package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"tidewell/internal/app"
	"tidewell/internal/engine/image"
	"tidewell/internal/format"
	"tidewell/internal/peer"
	"tidewell/internal/stack/usage"
)

const (
	storedOldest = 1
	headerBytes  = 19
)

// Kind says what a record does.
type Kind uint8

// The kinds of record. Their values are stored.
const (
	KindActivate Kind = iota + 1
	KindWrite
	KindResume
	KindSeal
	KindRelease
	KindFire
	KindCache // from format.Five on, as are those below
	KindWatch
	KindDomains
	KindPoint
	KindUsage // from format.Seven on, as are those below
	KindSuspend
)

// Record is one entry of a stack's log. All but an activation and a KindUsage carry the epoch of
// the owner that wrote them, and their place in its sequence.
type Record struct {
	Level format.Level `cbor:"-"`
	Kind  Kind         `cbor:"-"`
	Part  app.Part     `cbor:"-"` // of a write or a resume
	Epoch uint64       `cbor:"-"`
	Seq   uint64       `cbor:"-"`
	Batch []byte       `cbor:"-"`

	Activate Activation  `cbor:"1,keyasint,omitzero"`
	Seal     Seal        `cbor:"2,keyasint,omitzero"`
	Release  app.Release `cbor:"3,keyasint,omitzero"`
	DueUnix  int64       `cbor:"4,keyasint,omitzero"` // the due time that a fire claims

	DurableCache bool `cbor:"51,keyasint,omitzero" level:"5"` // what a KindCache sets
	// Starts, in a resume, is the version of an unstarted release that is about to boot.
	Starts int `cbor:"130,keyasint,omitzero" level:"6"`
	// Watch is filled in by Append. A KindWatch has nothing else.
	Watch Watch `cbor:"54,keyasint,omitzero" level:"5,optional"`
	// Domains is what a KindDomains sets.
	Domains []string `cbor:"60,keyasint,omitempty" level:"5"`
	// Suspended and AccountOrder are what a KindSuspend sets.
	Suspended    app.Suspension `cbor:"240,keyasint,omitempty" level:"7"`
	AccountOrder int64          `cbor:"241,keyasint,omitempty" level:"7"`
	// History is all that a KindPoint has. A seal may have it too.
	History *Edit `cbor:"70,keyasint,omitempty" level:"5"`
	// Rewind makes a seal one, and Release is then the next.
	Rewind Rewind `cbor:"71,keyasint,omitzero" level:"5"`
	// Origin makes a first release that of a fork.
	Origin Origin `cbor:"80,keyasint,omitzero" level:"5"`
	// Usage is all that a KindUsage has. A seal has its epoch's last.
	Usage usage.Report `cbor:"154,keyasint,omitzero" level:"7,optional"`
}

// Rewind takes the volumes back to a point, and leaves the cache's file stale.
type Rewind struct {
	To     uint64 `cbor:"1,keyasint,omitempty" level:"5"`
	UnixMS int64  `cbor:"2,keyasint,omitempty" level:"5"`
	// LoadCache puts the point's file in its place, if it has one.
	LoadCache bool `cbor:"3,keyasint,omitempty" level:"6"`
}

// Rewinds reports whether the record is a rewind's seal.
func (r Record) Rewinds() bool { return r.Rewind.To != 0 }

// Releases reports whether the record brings a release.
func (r Record) Releases() bool { return r.Kind == KindRelease || r.Rewinds() }

// revises is false for what a busy stack records all the time, so that it does not outdate the claim of a takeover.
func (r Record) revises() bool {
	return r.Kind != KindWrite && (r.Kind != KindPoint || r.History.Add.Cause != app.AfterWrites)
}

// Activation makes a node the owner.
type Activation struct {
	Owner peer.ID `cbor:"1,keyasint"`
	// Revision is that of the State which the node acted on. If the stack has moved
	// on the activation fails, so racing wakes have one winner, and the winner may
	// start rebuilding images before it knows that it has won.
	Revision uint64 `cbor:"2,keyasint"`
	// Nonce lets the node repeat an activation whose outcome it has not learned, or withdraw it.
	Nonce uint64 `cbor:"3,keyasint"`
	// Resume spends these parts' images at once, which saves a commit for each.
	Resume []app.Part `cbor:"4,keyasint,omitempty"`
}

// Seal ends an epoch, with the images that match the volumes as of this record.
type Seal struct {
	Sealed image.Sealed `cbor:"1,keyasint"`
	// Failure says why the stack was failing as it went to sleep.
	Failure string `cbor:"21,keyasint,omitempty"`
	// Used lists the parts that the next wake is likely to need.
	Used []app.Part `cbor:"2,keyasint,omitempty"`
	// Unwell says that the app failed its last health check.
	Unwell bool `cbor:"3,keyasint,omitempty"`
	// Destroyed makes it the last: no node claims the stack again, and its replicas may be deleted.
	Destroyed bool `cbor:"40,keyasint,omitempty"`
	// WakeUnix, unless zero, is when the stack has work to do.
	WakeUnix int64 `cbor:"20,keyasint,omitempty"`
}

// storedParts gives each part its stored number.
var storedParts = []app.Part{"", app.Web, app.DB, app.Cache}

var errBadRecord = errors.New("bad ledger record")

// decoding takes any bytes as text: a note may quote a tenant's file name.
var decoding, _ = cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid}.DecMode()

// Encode returns the record as it is stored. It refuses what Decode would, since such
// a record would stop every replica for good.
func (r Record) Encode() ([]byte, error) {
	body := r.Batch
	if r.Kind != KindWrite {
		var err error
		if body, err = cbor.Marshal(r); err != nil {
			return nil, fmt.Errorf("encode record: %w", err)
		}
	}
	b := make([]byte, 0, headerBytes+len(body))
	level := byte(storedOldest)
	if r.Level > format.Oldest {
		level = byte(r.Level)
	}
	b = append(b, level, byte(r.Kind), byte(slices.Index(storedParts, r.Part)))
	b = binary.BigEndian.AppendUint64(b, r.Epoch)
	b = binary.BigEndian.AppendUint64(b, r.Seq)
	b = append(b, body...)
	if _, err := Decode(b); err != nil {
		return nil, fmt.Errorf("encode record: %w", err)
	}
	return b, nil
}

// Decode reads a stored record. A write's Batch shares b's memory.
func Decode(b []byte) (Record, error) {
	if len(b) < headerBytes {
		return Record{}, fmt.Errorf("%w: only %d bytes", errBadRecord, len(b))
	}
	level := format.Level(b[0])
	if level == storedOldest {
		level = 0
	} else if level <= format.Oldest || level > format.Current {
		return Record{}, fmt.Errorf("%w: format %d needs a newer Tidewell", errBadRecord, b[0])
	}
	kind := Kind(b[1])
	if kind < KindActivate || kind > KindSuspend || int(b[2]) >= len(storedParts) {
		return Record{}, fmt.Errorf("%w: kind %d, part %d", errBadRecord, b[1], b[2])
	}
	r := Record{Level: level, Kind: kind, Part: storedParts[b[2]], Epoch: binary.BigEndian.Uint64(b[3:]), Seq: binary.BigEndian.Uint64(b[11:])}
	if kind == KindWrite {
		if !slices.Contains(app.Durable, r.Part) {
			return Record{}, fmt.Errorf("%w: part %q has no volume", errBadRecord, r.Part)
		}
		r.Batch = b[headerBytes:]
		return r, nil
	}
	if err := decoding.Unmarshal(b[headerBytes:], &r); err != nil {
		return Record{}, fmt.Errorf("%w: %w", errBadRecord, err)
	} else if kind == KindPoint && r.History == nil {
		return Record{}, fmt.Errorf("%w: a point with no content", errBadRecord)
	}
	return r, nil
}
