// Package audit keeps a line for each call that changes something or shows a secret.
//
// Lines are only ever added, and each has a random ID, so copies merge by union and need no quorum: see journal/design/audit.md.
// A line belongs to one trail, which a few nodes keep as a file for each day:
//
//	audit/TRAIL/2027-01-31     "\n" CRC-32 of the JSON, in hex | " " | JSON, for each line
package audit

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"iter"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"
)

// Operator stands for the cluster's own token. No other can have that name.
const Operator = "(cluster)"

const maxTextBytes = 400

// Line says that a call was let in. It may still have failed.
type Line struct {
	ID    string    `json:"id"`
	Time  time.Time `json:"time"`
	Token string    `json:"token"`
	// Call is the operationId of the OpenAPI file.
	Call    string            `json:"call"`
	Account string            `json:"account,omitempty"`
	App     string            `json:"app,omitempty"`
	Details map[string]string `json:"details,omitempty"`
	// Address is the caller's, as the Node that took the call saw it.
	Address string `json:"address,omitempty"`
	Node    string `json:"node"`
}

// FromDetail names a second app whose data the call reads, as a fork does.
const FromDetail = "from"

// NewLine returns one of this moment.
func NewLine(token, call string) Line {
	return Line{ID: fmt.Sprintf("%016x", rand.Uint64()), Time: time.Now().UTC(), Token: token, Call: call, Details: map[string]string{}}
}

// Note adds a detail unless it is empty. It cuts a long one, and writes what is not printable ASCII as in a URL.
func (l Line) Note(name, text string) {
	var safe strings.Builder
	for i := range len(text) {
		if safe.Len() >= maxTextBytes {
			safe.WriteString("...")
			break
		} else if b := text[i]; b <= ' ' || b > '~' || b == '%' {
			fmt.Fprintf(&safe, "%%%02X", b)
		} else {
			safe.WriteByte(b)
		}
	}
	if text != "" {
		l.Details[name] = safe.String()
	}
}

// Cursor sorts as the lines do, by time.
func (l Line) Cursor() string { return l.Time.UTC().Format("2006-01-02T15:04:05.000000000Z") + l.ID }

func newestFirst(a, b Line) int { return cmp.Or(b.Time.Compare(a.Time), strings.Compare(b.ID, a.ID)) }

func dayOf(t time.Time) string { return t.UTC().Format(time.DateOnly) }

// stored is a line as the files have it.
type stored []byte

const checksumChars = 8

// encode begins with the newline, so that a torn write spoils no later line.
func encode(l Line) stored {
	text, _ := json.Marshal(l) // strings and a time of this clock always encode
	return fmt.Appendf(nil, "\n%08x %s", crc32.ChecksumIEEE(text), text)
}

// wholeLines passes over what is torn or damaged. Another copy has that.
func wholeLines(content []byte) iter.Seq[stored] {
	return func(yield func(stored) bool) {
		for start := bytes.IndexByte(content, '\n'); start >= 0 && start < len(content); {
			length := bytes.IndexByte(content[start+1:], '\n') + 1
			if length == 0 {
				length = len(content) - start
			}
			line := stored(content[start : start+length])
			if start += length; line.isWhole() && !yield(line) {
				return
			}
		}
	}
}

func (s stored) isWhole() bool {
	if len(s) < checksumChars+2 {
		return false
	}
	sum, err := strconv.ParseUint(string(s[1:1+checksumChars]), 16, 32)
	return err == nil && uint32(sum) == crc32.ChecksumIEEE(s.json())
}

func (s stored) json() []byte { return s[checksumChars+2:] }

func (s stored) decode() (l Line, ok bool) {
	ok = json.Unmarshal(s.json(), &l) == nil
	return l, ok
}
