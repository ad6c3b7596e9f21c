// Package advice reads what an app prints for the errors that the platform's own rules cause, and says what to add.
// It only ever adds a line of text, so a wrong guess changes nothing.
package advice

import (
	"bytes"
	"io"
	"slices"
	"strings"

	"tidewell/internal/app"
)

const (
	// An error's line is read up to maxLineBytes, and an app that keeps failing costs no more than maxLines of them.
	maxLineBytes, maxLines = 2 << 10, 256
	maxNotes               = 8
)

// Place is where a program runs.
type Place struct {
	// Dir is its working folder, and OwnRoot says that it is a container image's.
	Dir     string
	OwnRoot bool
}

// A rule knows one kind of error.
type rule struct {
	// signs are texts of which its line has one. They are all that most output is searched for.
	signs []string
	// note returns "" for a line that is of another kind after all.
	note func(line string) string
}

func always(note string) func(string) string { return func(string) string { return note } }

// Adviser follows the output of one program.
type Adviser struct {
	rules   []rule
	partial []byte
	lines   int
	given   []string
}

// ForApp returns one for a server, its workers or a command.
func ForApp(place Place) *Adviser { return &Adviser{rules: place.rules()} }

// ForRelease is ForApp for a command of the release's.
func ForRelease(r app.Release) *Adviser { return ForApp(Place{r.Dir(), r.OwnRoot}) }

// ForBuild returns one for a build's step.
func ForBuild() *Adviser { return &Adviser{rules: buildRules} }

// Read takes the next piece of output, and returns the notes for the lines that it ends. None is returned twice.
func (a *Adviser) Read(piece []byte) (notes []string) {
	if first, rest, ends := bytes.Cut(piece, []byte("\n")); ends {
		a.keep(first)
		whole := bytes.LastIndexByte(rest, '\n') + 1
		notes = append(a.search(a.partial), a.search(rest[:whole])...)
		a.partial, piece = a.partial[:0], rest[whole:]
	}
	a.keep(piece)
	return notes
}

func (a *Adviser) keep(text []byte) {
	a.partial = append(a.partial, text[:min(len(text), maxLineBytes-len(a.partial))]...)
}

func (a *Adviser) search(text []byte) (notes []string) {
	for _, r := range a.rules {
		for _, sign := range r.signs {
			for rest := text; a.lines < maxLines && len(a.given) < maxNotes; a.lines++ {
				at := bytes.Index(rest, []byte(sign))
				if at < 0 {
					break
				}
				var line []byte
				line, rest, _ = bytes.Cut(rest[bytes.LastIndexByte(rest[:at], '\n')+1:], []byte("\n"))
				if note := r.note(string(line[:min(len(line), maxLineBytes)])); note != "" && !slices.Contains(a.given, note) {
					a.given, notes = append(a.given, note), append(notes, note)
				}
			}
		}
	}
	return notes
}

// Write is Read for one who wants the notes at the end. It never fails.
func (a *Adviser) Write(piece []byte) (int, error) {
	a.Read(piece)
	return len(piece), nil
}

// Tee returns a writer to both the adviser and out, which may be nil.
func (a *Adviser) Tee(out io.Writer) io.Writer {
	if out == nil {
		return a
	}
	return io.MultiWriter(a, out)
}

// AfterError returns all the notes, each after a line break, to follow the error of a program whose output has ended.
func (a *Adviser) AfterError() string {
	a.Read([]byte("\n"))
	return strings.Join(append([]string{""}, a.given...), "\n")
}
