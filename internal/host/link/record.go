package link

import (
	"errors"
	"fmt"
	"net/netip"

	"github.com/fxamacker/cbor/v2"

	"tidewell/internal/app"
	"tidewell/internal/engine/sockopt"
)

const (
	formatVersion = 1
	// maxSavedBytes bounds the saved table, unread bytes included, so that it fits in a log record.
	maxSavedBytes = 4 << 20
)

// condition is what a socket is restored as.
type condition uint8

const (
	unused condition = iota + 1 // never connected, though perhaps bound
	listening
	paired   // connected to the end at index Peer
	orphaned // the peer has closed: its last bytes, then end of file
	reset    // the peer cannot be kept, or has reset after its last bytes
)

// end is one saved socket.
type end struct {
	Part      app.Part         `cbor:"1,keyasint"`
	Token     string           `cbor:"2,keyasint"`
	Condition condition        `cbor:"3,keyasint"`
	Local     netip.AddrPort   `cbor:"4,keyasint"`
	Options   []sockopt.Option `cbor:"5,keyasint,omitempty"`
	Backlog   int              `cbor:"6,keyasint,omitempty"`
	Peer      int              `cbor:"7,keyasint,omitempty"`
	// Unread is all that the peer has written and this end has not read.
	Unread []byte `cbor:"8,keyasint,omitempty"`
	// Shut says that this end has finished writing.
	Shut bool `cbor:"9,keyasint,omitempty"`
	// Owing has earlier releases wake this end's part with its peer, as this one always does.
	Owing bool `cbor:"10,keyasint,omitempty"`
	// Remote is where the peer was, if it is not saved too. Earlier releases did not record it.
	Remote netip.AddrPort `cbor:"11,keyasint"`
	// Finished says that the peer had closed its end before it reset, so a reader finds the end of file.
	Finished bool `cbor:"12,keyasint,omitempty"`
}

func encode(ends []end) ([]byte, error) {
	if len(ends) == 0 {
		return nil, nil
	}
	body, err := cbor.Marshal(ends)
	if err != nil {
		return nil, fmt.Errorf("encode links: %w", err)
	}
	if len(body) >= maxSavedBytes {
		return nil, ErrTooLarge
	}
	return append([]byte{formatVersion}, body...), nil
}

func decode(saved []byte) ([]end, error) {
	switch {
	case len(saved) == 0:
		return nil, nil
	case len(saved) > maxSavedBytes:
		return nil, errors.New("the table is too long")
	case saved[0] != formatVersion:
		return nil, fmt.Errorf("format version %d is not %d", saved[0], formatVersion)
	}
	var ends []end
	if err := cbor.Unmarshal(saved[1:], &ends); err != nil {
		return nil, err
	}
	for i, e := range ends {
		valid := e.Condition >= unused && e.Condition <= reset && e.Local.IsValid()
		if e.Condition == paired {
			valid = valid && e.Peer >= 0 && e.Peer < len(ends) && e.Peer != i &&
				ends[e.Peer].Condition == paired && ends[e.Peer].Peer == i
		}
		if !valid {
			return nil, fmt.Errorf("socket %d is malformed", i)
		}
	}
	return ends, nil
}
