package aof

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"strconv"
	"strings"
)

var errMalformed = errors.New("not a sequence of commands")

// contents is what a scan finds in one file.
type contents struct {
	whole      int64 // where its last whole command ends
	unfinished []transaction
	// selectsInside says that its writer puts a transaction's first SELECT behind the MULTI, as Redis does from 7.2.
	selectsInside bool
	// spansDatabases says that a finished transaction writes to several.
	spansDatabases bool
}

// transaction reaches from a MULTI to its EXEC or, lacking one, to the next MULTI or the last whole command.
type transaction struct {
	start, end int64
	selects    []selection
}

// selection is a SELECT behind a MULTI.
type selection struct {
	at      int64
	leads   bool // no command is between the two
	repeats bool // its database was selected already
}

// nextBoot returns where the writes begin that a later Redis has appended to a torn transaction, or else its end.
// Redis records a SELECT before its first write, and from then on only for a change of database.
func (c contents) nextBoot(torn transaction) (at int64, isSure bool) {
	for _, s := range torn.selects {
		if s.repeats && !s.leads {
			return s.at, s == torn.selects[0]
		}
	}
	for _, s := range torn.selects {
		if s.leads && !c.selectsInside || !s.leads && !c.spansDatabases {
			return s.at, false
		}
	}
	if n := len(torn.selects); n > 0 && torn.end < c.whole && !c.selectsInside { // only a later Redis wrote that MULTI
		return torn.selects[n-1].at, false
	}
	return torn.end, len(torn.selects) == 0
}

func scan(file io.Reader) (found contents, _ error) {
	commands := reader{in: bufio.NewReaderSize(file, 256<<10)}
	var open *transaction
	var previous, database string
	abandon := func() {
		if open != nil {
			open.end = found.whole
			found.unfinished = append(found.unfinished, *open)
		}
	}
	for ; ; found.whole = commands.offset {
		words, err := commands.next()
		if errors.Is(err, io.EOF) {
			abandon()
			return found, nil
		} else if err != nil {
			return found, err
		}
		name := strings.ToUpper(words[0])
		switch {
		case name == "MULTI":
			abandon()
			open = &transaction{start: found.whole}
			found.selectsInside = found.selectsInside || database == ""
		case name == "SELECT":
			if open != nil {
				open.selects = append(open.selects, selection{found.whole, previous == "MULTI", words[1] == database})
			}
			database = words[1]
		case name == "EXEC" && open != nil:
			for _, s := range open.selects {
				found.selectsInside, found.spansDatabases = found.selectsInside || s.leads, found.spansDatabases || !s.leads
			}
			open = nil
		}
		previous = name
	}
}

// reader goes through commands without holding their values. It fails with io.EOF wherever the file ends.
type reader struct {
	in     *bufio.Reader
	offset int64
}

// next returns a command's first two words, but for long ones. An annotation has none.
func (r *reader) next() (words [2]string, _ error) {
	if first, err := r.in.Peek(1); err != nil {
		return words, err
	} else if first[0] == '#' {
		_, err := r.line()
		return words, err
	}
	count, err := r.length("*")
	for i := 0; i < count && err == nil; i++ {
		var word string
		if word, err = r.word(i < len(words)); word != "" {
			words[i] = word
		}
	}
	return words, err
}

func (r *reader) word(isWanted bool) (word string, _ error) {
	const longestWanted = 16
	length, err := r.length("$")
	if err != nil {
		return "", err
	}
	if isWanted && length <= longestWanted {
		text, err := r.in.Peek(length)
		if err != nil {
			return "", err
		}
		word = string(text)
	}
	skipped, err := r.in.Discard(length + len("\r\n"))
	r.offset += int64(skipped)
	return word, err
}

func (r *reader) length(mark string) (int, error) {
	line, err := r.line()
	if err != nil {
		return 0, err
	}
	digits, isMarked := bytes.CutPrefix(bytes.TrimSpace(line), []byte(mark))
	length, err := strconv.ParseUint(string(digits), 10, 40)
	if err != nil || !isMarked {
		return 0, errMalformed
	}
	return int(length), nil
}

func (r *reader) line() ([]byte, error) {
	line, err := r.in.ReadSlice('\n')
	r.offset += int64(len(line))
	if errors.Is(err, bufio.ErrBufferFull) {
		return nil, errMalformed
	}
	return line, err
}
