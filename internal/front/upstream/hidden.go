package upstream

import (
	"bytes"
	"io"
	"regexp"
	"sync"
	"time"
)

// openingWait is how long the end of a head waits for its body to show how it begins.
const openingWait = time.Second

// What the most lenient servers take for a request line, up to the start of its target. The target * follows SELECT too, so it needs its version.
const blank, method = `[\t-\r\x1c- \x{85}\x{a0}]`, `[A-Za-z_-]{1,24}`

var (
	requestStart = regexp.MustCompile(`^` + blank + `*` + method + blank + `+(/|(?i:https?:|\*` + blank + `+http/))`)
	// undecided matches what more bytes could still make a requestStart.
	undecided = regexp.MustCompile(`^` + blank + `*(` + method + `(` + blank + `+(\*` + blank + `*)?(?i:h|ht|htt|https?)?)?)?$`)
)

// latin1 reads each byte as one character, as servers read a request line.
type latin1 struct{ *bytes.Reader }

func (l latin1) ReadRune() (rune, int, error) {
	b, err := l.ReadByte()
	return rune(b), 1, err
}

func matches(pattern *regexp.Regexp, text []byte) bool {
	return pattern.MatchReader(latin1{bytes.NewReader(text)})
}

// readsAsRequest reports whether an app that leaves a body unread could take these first bytes for a request.
func readsAsRequest(opening []byte) bool {
	return matches(requestStart, opening) || bytes.Contains(opening, []byte("HTTP/1.1\r\n")) || bytes.Contains(opening, []byte("HTTP/1.0\r\n"))
}

// firstReadBytes is how much a server takes in at once.
const firstReadBytes = 4 << 10

// judgeOpening calls endHead once, as soon as the body's first bytes tell whether it reads as a request. In doubt it does.
// It returns the whole body.
func judgeOpening(body io.Reader, endHead func(isRequest bool)) io.Reader {
	var once sync.Once
	defer time.AfterFunc(openingWait, func() { once.Do(func() { endHead(true) }) }).Stop()
	opening, n := make([]byte, firstReadBytes), 0
	for n < len(opening) && matches(undecided, opening[:n]) {
		more, err := body.Read(opening[n:])
		if n += more; err != nil {
			body = failedReader{err}
			break
		}
	}
	once.Do(func() { endHead(readsAsRequest(opening[:n]) || matches(undecided, opening[:n])) })
	return io.MultiReader(bytes.NewReader(opening[:n]), body)
}

type failedReader struct{ err error }

func (f failedReader) Read([]byte) (int, error) { return 0, f.err }
