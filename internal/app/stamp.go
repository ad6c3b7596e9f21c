package app

import (
	"math/rand/v2"
	"time"
)

// Stamp identifies one try at recording a release.
type Stamp struct {
	Version     int
	CreatedUnix int64
	Nonce       uint32
}

// StampAs makes the release a new one, of that version.
func (r *Release) StampAs(version int) {
	r.Version, r.Created, r.Nonce = version, time.Now().UTC(), rand.Uint32()|1
}

// Stamp returns what StampAs gave the release.
func (r Release) Stamp() Stamp { return Stamp{r.Version, r.Created.Unix(), r.Nonce} }

// IsOf reports whether a recorded release came of this try. A stack below format 6 records no nonce.
func (s Stamp) IsOf(recorded Release) bool {
	if recorded.Nonce == 0 {
		s.Nonce = 0
	}
	return s == recorded.Stamp()
}
