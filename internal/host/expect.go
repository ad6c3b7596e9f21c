package host

import (
	"tidewell/internal/app"
	"tidewell/internal/engine/image"
)

// Expect begins to read the image of a part that is likely to be woken in a moment.
func (h *Host) Expect(id app.ID, part app.Part, sealed Sealed) {
	if p := sealed.Parts[part]; p.HasProcess() {
		image.Expect(h.ImageDir(id, part), p.Image, image.Options{Pace: h.opts.Pace, Stack: string(id)})
	}
}
