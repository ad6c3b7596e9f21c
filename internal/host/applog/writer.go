package applog

import (
	"bytes"
	"io"
	"unicode/utf8"
)

// Writer returns a writer that cuts a stream into lines from source, which is one
// word. Closing it adds a last line that has no line break. It never fails.
func (l *Log) Writer(source string) io.WriteCloser {
	return &lineWriter{log: l, source: source}
}

type lineWriter struct {
	log     *Log
	source  string
	partial []byte // shorter than LineBytes
}

func (w *lineWriter) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; {
		n := min(len(rest), LineBytes-len(w.partial))
		w.partial, rest = append(w.partial, rest[:n]...), rest[n:]
		end := bytes.LastIndexByte(w.partial, '\n') + 1
		if end == 0 && len(w.partial) == LineBytes {
			end = wholeRunes(w.partial)
		}
		w.flush(end)
	}
	return len(p), nil
}

func (w *lineWriter) Close() error {
	w.flush(len(w.partial))
	return nil
}

func (w *lineWriter) flush(end int) {
	if end > 0 {
		w.log.Add(w.source, w.partial[:end])
		w.partial = append(w.partial[:0], w.partial[end:]...)
	}
}

// wholeRunes returns the length of text without a last character that is only begun.
func wholeRunes(text []byte) int {
	for start := len(text) - 1; start >= max(0, len(text)-utf8.UTFMax); start-- {
		if !utf8.FullRune(text[start:]) {
			return start
		}
	}
	return len(text)
}
