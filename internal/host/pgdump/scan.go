package pgdump

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
)

// maxStatementBytes bounds what the node holds in memory. The rows of a COPY are streamed.
const maxStatementBytes = 64 << 20

// A plain dump has no checksums, so it must end as pg_dump ends one.
var errNotWhole = errors.New("this is not a whole pg_dump file: it lacks the last line, `-- PostgreSQL database dump complete`")

var (
	boundary  = regexp.MustCompile(`^-- PostgreSQL database (cluster )?dump( complete)?\s*$`)
	dollarTag = regexp.MustCompile(`^([\pL_][\pL\d_]*)?\$`)
)

// scanner splits a script into statements and psql's commands.
type scanner struct {
	text *bufio.Reader
	// backslashes says that they escape in every string, as when standard_conforming_strings is off.
	backslashes bool

	linesRead int
	line      int // where the last statement began
	statement []byte
	err       error

	begun, ended int    // dumps, by their comments; pg_dumpall nests them
	major        string // of the dumped server, if a comment names it
}

// next returns a statement without the comments before it, or io.EOF at the end of a whole dump.
func (s *scanner) next() (string, error) {
	var depth, atomicDepth int
	var word, previous string
	for s.statement = s.statement[:0]; ; {
		start := len(s.statement)
		if start == 0 {
			s.line = s.linesRead + 1
		}
		c := s.take()
		switch {
		case s.err != nil:
			return "", s.endError()
		case c == '-' && s.follows("-"):
			s.takeUntil("\n")
			s.noteComment(s.statement[start:])
		case c == '/' && s.follows("*"):
			s.takeBlockComment()
		case c == ' ' || c == '\t' || c == '\r' || c == '\n':
		default:
			previous, word, start = word, "", -1
		}
		if start == 0 {
			s.statement = s.statement[:0]
		}
		switch {
		case start >= 0:
		case c == '\\' && len(s.statement) == 1:
			s.takeUntil("\n")
			return strings.TrimSpace(string(s.statement)), nil
		case c == ';' && depth == 0 && atomicDepth == 0:
			return string(s.statement), nil
		case c == '(':
			depth++
		case c == ')':
			depth--
		case c == '"' || c == '\'':
			s.takeQuoted(c, c == '\'' && (s.backslashes || previous == "E" && isWordByte(s.statement[len(s.statement)-2])))
		case c == '$':
			ahead, _ := s.text.Peek(256)
			if tag := string(dollarTag.Find(ahead)); tag != "" {
				s.takeUntil(tag)
				s.takeUntil("$" + tag)
			}
		case isWordByte(c):
			// A function's body between BEGIN ATOMIC and END is not quoted.
			switch word = s.takeWord(); {
			case depth > 0:
			case word == "ATOMIC" && previous == "BEGIN", word == "CASE" && atomicDepth > 0:
				atomicDepth++
			case word == "END" && atomicDepth > 0:
				atomicDepth--
			}
		}
	}
}

func (s *scanner) endError() error {
	if errors.Is(s.err, io.EOF) && (len(s.statement) > 0 || s.ended == 0 || s.ended < s.begun) {
		return errNotWhole
	}
	return s.err
}

func (s *scanner) noteComment(comment []byte) {
	if match := boundary.FindSubmatch(comment); match != nil && len(match[2]) > 0 {
		s.ended++
	} else if match != nil {
		s.begun++
	} else if match = dumpedFrom.FindSubmatch(comment); match != nil {
		s.major = string(match[1])
	}
}

// take adds the next byte to the statement. The first error sticks.
func (s *scanner) take() (c byte) {
	if len(s.statement) >= maxStatementBytes {
		s.err = fmt.Errorf("line %d: a statement is over %d MiB: make the dump without --inserts", s.line, maxStatementBytes>>20)
	}
	if s.err == nil {
		c, s.err = s.text.ReadByte()
	}
	if s.err != nil {
		return 0
	}
	if s.statement = append(s.statement, c); c == '\n' {
		s.linesRead++
	}
	return c
}

func (s *scanner) follows(text string) bool {
	ahead, _ := s.text.Peek(len(text))
	return string(ahead) == text
}

func (s *scanner) takeUntil(end string) {
	for from := len(s.statement); s.err == nil && !bytes.HasSuffix(s.statement[from:], []byte(end)); {
		s.take()
	}
}

func (s *scanner) takeQuoted(quote byte, backslashes bool) {
	for s.err == nil {
		switch c := s.take(); {
		case c == '\\' && backslashes, c == quote && s.follows(string(quote)):
			s.take()
		case c == quote:
			return
		}
	}
}

func (s *scanner) takeBlockComment() {
	s.take()
	for depth := 1; depth > 0 && s.err == nil; {
		if c := s.take(); c == '/' && s.follows("*") {
			s.take()
			depth++
		} else if c == '*' && s.follows("/") {
			s.take()
			depth--
		}
	}
}

func isWordByte(c byte) bool {
	return c >= 0x80 || c == '_' || c == '$' || '0' <= c && c <= '9' || 'a' <= c|0x20 && c|0x20 <= 'z'
}

// takeWord returns in capitals the word whose first byte was just taken.
func (s *scanner) takeWord() string {
	start := len(s.statement) - 1
	for ahead, _ := s.text.Peek(1); s.err == nil && len(ahead) == 1 && isWordByte(ahead[0]); ahead, _ = s.text.Peek(1) {
		s.take()
	}
	return strings.ToUpper(string(s.statement[start:]))
}

// copyRows reads the rows that follow a COPY statement.
type copyRows struct {
	*scanner
	rest            []byte
	midLine, closed bool
}

func (s *scanner) rows() *copyRows {
	s.takeUntil("\n")
	return &copyRows{scanner: s}
}

const endOfRows = "\\.\n"

func (r *copyRows) areNone() bool {
	next, _ := r.text.Peek(len(endOfRows)) // Read meets the same end
	return string(next) == endOfRows
}

func (r *copyRows) Read(p []byte) (n int, _ error) {
	for n < len(p) && !r.closed {
		if len(r.rest) == 0 {
			line, err := r.text.ReadSlice('\n')
			if errors.Is(err, io.EOF) {
				err = errNotWhole
			}
			if err != nil && !errors.Is(err, bufio.ErrBufferFull) {
				r.err = cmp.Or(r.err, err)
				return 0, r.err
			}
			if r.closed = !r.midLine && string(line) == endOfRows; !r.closed {
				r.rest = line
			}
			if r.midLine = err != nil; !r.midLine {
				r.linesRead++
			}
		}
		copied := copy(p[n:], r.rest)
		n, r.rest = n+copied, r.rest[copied:]
	}
	if n == 0 && r.closed {
		return 0, io.EOF
	}
	return n, nil
}
