package image

import (
	"time"

	"tidewell/internal/app"
)

// Sealed is all that a sleeping stack needs to wake, beside its images and
// volumes. It is stored in the stack's log, so fields keep their keys for ever.
type Sealed struct {
	Parts map[app.Part]SealedPart `cbor:"1,keyasint,omitempty"`
	// Links holds the listeners and connections between the parts. It stays valid
	// when a part is left out of Parts: that part's connections are reset.
	Links []byte `cbor:"2,keyasint,omitempty"`
	// WakeBytes is the memory that the next wake is expected to fault in before it answers.
	WakeBytes int64 `cbor:"70,keyasint,omitempty" level:"5,optional"`
	// Holds has what was left of the app's holds on sleep, by the Unix millisecond that each names.
	Holds map[int64]time.Duration `cbor:"51,keyasint,omitempty" level:"5,optional"`
	// WishedWakeMilli is the first wake that the files in the app's image ask for, as a Unix time.
	WishedWakeMilli int64 `cbor:"52,keyasint,omitempty" level:"5,optional"`
}

// SealedPart is one part of a sleeping stack.
type SealedPart struct {
	// Image is zero if the part has none and must boot.
	Image Ref `cbor:"1,keyasint"`
	// Note says why the part was stopped cleanly instead of captured.
	Note string `cbor:"2,keyasint,omitempty"`
	// DataOnly says that Image holds no process, only a file to boot from.
	DataOnly bool `cbor:"3,keyasint,omitempty"`
	// Version is that of the release which the app's image runs, or which was stopped cleanly
	// to sleep. An image of another version than the current is not used.
	Version int `cbor:"4,keyasint,omitempty"`
	// Port is where the app's image listens.
	Port int `cbor:"5,keyasint,omitempty"`
	// Platform is the only capture.Platform that the image runs on, or zero if that is not known or any will do.
	Platform uint64 `cbor:"6,keyasint,omitempty"`
	// DeviceName is that of the app's volume, if it was not the stack's own. An earlier release ignores it, and finds that it must boot.
	DeviceName string `cbor:"7,keyasint,omitempty"`
	// TrustsProxy says that the app's image has booted with the proxy's address in its environment.
	TrustsProxy bool `cbor:"20,keyasint,omitempty" level:"5,optional"`
	// DataFormat names the format of a DataOnly image's file.
	DataFormat string `cbor:"51,keyasint,omitempty" level:"5,optional"`
	// ShunnedDevices are the numbers that the part's temporary folders must not get.
	ShunnedDevices []uint64 `cbor:"61,keyasint,omitempty" level:"5,optional"`
	// DataLost says that a clean stop left no file to boot from. Only the session that stopped the part knows it.
	DataLost bool `cbor:"-"`
}

// Upgraded names a platform's upgraded nodes. An earlier release takes that for another platform, and leaves its images alone.
func Upgraded(platform uint64) uint64 { return platform + 1 }

// NeedsUpgraded reports whether an image runs only on the platform's upgraded nodes.
func (s Sealed) NeedsUpgraded(platform uint64) bool {
	for _, part := range s.Parts {
		if part.Platform == Upgraded(platform) && !part.Image.IsZero() {
			return true
		}
	}
	return false
}

// RunsOn reports whether no image is known to need another platform. Zero is one that is not known.
func (s Sealed) RunsOn(platform uint64) bool {
	for _, part := range s.Parts {
		if part.Platform != platform && part.Platform != Upgraded(platform) && part.Platform != 0 && platform != 0 && !part.Image.IsZero() {
			return false
		}
	}
	return true
}

// HasProcess reports whether the part can wake, and need not boot.
func (s SealedPart) HasProcess() bool { return !s.Image.IsZero() && !s.DataOnly }
