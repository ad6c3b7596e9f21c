package image

import (
	"slices"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/engine/platform"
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
	// Note says why the part was stopped cleanly instead of captured, or why its previous image could not run.
	Note string `cbor:"2,keyasint,omitempty"`
	// DataOnly says that Image holds no process, only a file to boot from.
	DataOnly bool `cbor:"3,keyasint,omitempty"`
	// Version is that of the release which the app's image runs, or which was stopped cleanly
	// to sleep. An image of another version than the current is not used.
	Version int `cbor:"4,keyasint,omitempty"`
	// Port is where the app's image listens.
	Port int `cbor:"5,keyasint,omitempty"`
	// Build and Traits are those of the platform that the image was saved on. Build is zero if that is not known or any will do.
	Build  uint64          `cbor:"6,keyasint,omitempty"`
	Traits platform.Traits `cbor:"71,keyasint,omitzero" level:"7,optional"`
	// DeviceName is that of the app's volume, if it was not the stack's own. An earlier release ignores it, and finds that it must boot.
	DeviceName string `cbor:"7,keyasint,omitempty"`
	// TrustsProxy says that the app's image has booted with the proxy's address in its environment.
	TrustsProxy bool `cbor:"20,keyasint,omitempty" level:"5,optional"`
	// SpareData, unless zero, is a file to boot from should Image's process be unable to run. It lies beside Image, is no older, and is spent with it.
	SpareData Ref `cbor:"72,keyasint,omitzero" level:"7,optional"`
	// DataFormat names the format of that file, or of a DataOnly image's.
	DataFormat string `cbor:"51,keyasint,omitempty" level:"5,optional"`
	// ShunnedDevices are the numbers that the part's temporary folders must not get.
	ShunnedDevices []uint64 `cbor:"61,keyasint,omitempty" level:"5,optional"`
	// LentBytes is the size of a /tmp in which commands may have left files. Its wake charges those to the app, which gets room for them.
	LentBytes int64 `cbor:"81,keyasint,omitempty" level:"8,optional"`
	// DataLost says that a clean stop left no file to boot from. Only the session that stopped the part knows it.
	DataLost bool `cbor:"-"`
}

// NeedsUpgraded reports whether an image runs on p only if that node has been upgraded.
func (s Sealed) NeedsUpgraded(p platform.Platform) bool {
	for _, part := range s.Parts {
		if part.Build == platform.Upgraded(p.Build) && !part.Image.IsZero() {
			return true
		}
	}
	return false
}

// RunsOn reports whether no image is known to need another platform.
func (s Sealed) RunsOn(p platform.Platform) bool {
	for _, part := range s.Parts {
		if part.CheckPlatform(p) != nil {
			return false
		}
	}
	return true
}

// IsOfUseOn reports whether the stack would wake on p, or else boot there with the data that was saved for that case.
func (s Sealed) IsOfUseOn(p platform.Platform) bool {
	return !s.Parts[app.Cache].SpareData.IsZero() || s.RunsOn(p)
}

// Images lists all that the part has stored.
func (s SealedPart) Images() []Ref {
	return slices.DeleteFunc([]Ref{s.SpareData, s.Image}, Ref.IsZero)
}

// WithoutProcess returns what is left to boot from when the process cannot run.
func (s SealedPart) WithoutProcess() SealedPart {
	if s.SpareData.IsZero() {
		return s
	}
	return SealedPart{Image: s.SpareData, DataOnly: true, DataFormat: s.DataFormat}
}

// CheckPlatform says why the image cannot run on p, if both platforms are known.
func (s SealedPart) CheckPlatform(p platform.Platform) error {
	if s.Image.IsZero() || s.Build == 0 || p.Build == 0 {
		return nil
	}
	saved := platform.Platform{Build: s.Build, Traits: s.Traits}
	if saved.Build == platform.Upgraded(p.Build) { // see NeedsUpgraded
		saved.Build = p.Build
	}
	return p.Check(saved)
}

// HasProcess reports whether the part can wake, and need not boot.
func (s SealedPart) HasProcess() bool { return !s.Image.IsZero() && !s.DataOnly }
