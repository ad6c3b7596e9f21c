// Package pgdump loads what pg_dump writes into an empty database, as a role that is no superuser.
//
// It splits the SQL into statements as psql does. Those about the server that the dump came
// from are skipped and named, and any other that fails ends the load.
package pgdump

import (
	"bufio"
	"bytes"
	"io"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Format is one of pg_dump's formats.
type Format int

// The formats that are one file.
const (
	Plain Format = iota
	Custom
	Tar
)

// Detect tells a dump's format by its beginning.
func Detect(dump *bufio.Reader) Format {
	const tarMagic, tarMagicAt = "ustar", 257
	head, _ := dump.Peek(512) // a later read meets the error again
	switch {
	case bytes.HasPrefix(head, []byte("PGDMP")):
		return Custom
	case len(head) == 512 && bytes.HasPrefix(head[tarMagicAt:], []byte(tarMagic)) && bytes.IndexByte(head, 0) >= 0:
		return Tar
	}
	return Plain
}

// asWritten undoes what editors and Windows do to a text: a byte order mark, UTF-16, and CR before
// every LF. If the first line has no CR, any other is data.
func asWritten(text io.Reader) *bufio.Reader {
	const bufferBytes = 64 << 10
	decoded := bufio.NewReaderSize(transform.NewReader(text, unicode.BOMOverride(transform.Nop)), bufferBytes)
	head, _ := decoded.Peek(4096)
	if line, _, _ := bytes.Cut(head, []byte("\n")); !bytes.HasSuffix(line, []byte("\r")) {
		return decoded
	}
	return bufio.NewReaderSize(transform.NewReader(decoded, unixLineEnds{}), bufferBytes)
}

type unixLineEnds struct{ transform.NopResetter }

func (unixLineEnds) Transform(dst, src []byte, atEOF bool) (written, read int, err error) {
	for ; read < len(src); read++ {
		switch last := read+1 == len(src); {
		case src[read] == '\r' && last && !atEOF:
			return written, read, transform.ErrShortSrc
		case src[read] == '\r' && !last && src[read+1] == '\n':
		case written == len(dst):
			return written, read, transform.ErrShortDst
		default:
			dst[written] = src[read]
			written++
		}
	}
	return written, read, nil
}
