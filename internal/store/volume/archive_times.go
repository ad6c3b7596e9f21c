package volume

import (
	"archive/tar"
	"io"
	"path"
	"strings"
	"time"

	"tidewell/internal/app"
)

const (
	// A birth is a comment, since GNU tar warns of each file that has libarchive's keyword for it.
	birthRecord, birthPrefix = "comment", "born "
	// maxTimesBytes bounds the memory that an archive's times take. It is enough for over a million files.
	maxTimesBytes, timesEntryBytes = 256 << 20, 64
)

func (a attr) dateHeader(header *tar.Header) {
	a = a.withTimes(time.Now())
	header.ModTime, header.AccessTime = time.Unix(0, a.mtimeNS), time.Unix(0, a.atimeNS)
	header.PAXRecords = map[string]string{birthRecord: birthPrefix + time.Unix(0, a.birthNS).UTC().Format(time.RFC3339Nano)}
}

// ReadTimes returns those that WriteTar has noted, by clean path. It stops at what it cannot read: whoever unpacks the archive judges it.
func ReadTimes(archive io.Reader) map[string]Times {
	found, entries := map[string]Times{}, tar.NewReader(archive)
	for room := maxTimesBytes; room > 0; {
		header, err := entries.Next()
		if err != nil {
			break
		}
		text, noted := strings.CutPrefix(header.PAXRecords[birthRecord], birthPrefix)
		if birth, err := time.Parse(time.RFC3339Nano, text); noted && err == nil && !header.AccessTime.IsZero() {
			found[path.Clean("/"+header.Name)] = Times{app.ClampedNanos(birth), app.ClampedNanos(header.AccessTime)}
			room -= len(header.Name) + timesEntryBytes
		}
	}
	return found
}
