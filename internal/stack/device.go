package stack

import (
	"tidewell/internal/app"
	"tidewell/internal/store/volume"
)

// deviceName asks for a lasting device number, which costs a few milliseconds of CPU, where a program may come to
// depend on it. PostgreSQL does not, and an app that has gone to sleep with nothing in /data seldom does.
func (s *session) deviceName(part app.Part, store *volume.Store) string {
	if part != app.Web || store.UsedBytes() == 0 && !s.before.Sealed.Parts[part].Image.IsZero() {
		return ""
	}
	return string(s.id)
}
