// Package requests keeps a line for each request to an app, in a second log beside the app's output.
//
// The node that passes an app's response on writes the line, and it holds a replica. Where no response came,
// the entry does, and sends it to a replica. The text of a line is printable ASCII:
//
//	UNIX-MICROS STATUS MICROS BYTES-IN BYTES-OUT OUTCOME WAKE METHOD HOST PATH USER-AGENT
//
// A field that is empty is a hyphen. A count of requests that got no line is "UNIX-MICROS COUNT".
package requests

import (
	"cmp"
	"strconv"
	"strings"
	"time"
)

// StatusAbandoned is the status of a request whose client left before an answer, as in nginx.
const StatusAbandoned = 499

// Source is that of the lines in a request log.
const Source = "request"

// The most that a line has of each text, before escapes.
const maxWordBytes, maxHostBytes, maxPathBytes, maxAgentBytes = 16, 100, 256, 200

// Request is one line.
type Request struct {
	// Time is when it arrived.
	Time   time.Time `json:"time"`
	Method string    `json:"method"`
	Host   string    `json:"host"`
	Path   string    `json:"path"`
	Status int       `json:"status"`
	// Took lasts until the response's end, or for a stream until its header.
	Took time.Duration `json:"took_ns"`
	// BytesIn and BytesOut count bodies, and all that follows an upgrade.
	BytesIn  int64 `json:"bytes_in"`
	BytesOut int64 `json:"bytes_out"`
	// Outcome is the proxy's. It is "forwarded" if the status is the app's.
	Outcome string `json:"outcome"`
	// Wake is "image" or "cold" if the request waited for one.
	Wake      string `json:"wake,omitempty"`
	UserAgent string `json:"user_agent"`
	// Omitted makes it no request, but a count of those that came too fast to be logged.
	Omitted int64 `json:"omitted,omitempty"`
}

// isNotable says which requests keep their lines when others lose theirs.
func (r *Request) isNotable() bool { return r.Status >= 500 || r.Wake != "" || r.Took >= time.Second }

// appendLine takes the texts as the client sent them, the path decoded.
func (r *Request) appendLine(b []byte) []byte {
	b = strconv.AppendInt(b, r.Time.UnixMicro(), 10)
	if r.Omitted > 0 {
		return append(strconv.AppendInt(append(b, ' '), r.Omitted, 10), '\n')
	}
	for _, number := range [...]int64{int64(r.Status), r.Took.Microseconds(), r.BytesIn, r.BytesOut} {
		b = strconv.AppendInt(append(b, ' '), number, 10)
	}
	for _, word := range [...]string{r.Outcome, r.Wake, r.Method} {
		b = appendText(append(b, ' '), cmp.Or(word, "-"), maxWordBytes, &plainInWord)
	}
	b = appendText(append(b, ' '), cmp.Or(r.Host, "-"), maxHostBytes, &plainInWord)
	b = appendPath(append(b, ' '), cmp.Or(r.Path, "-"))
	return append(appendText(append(b, ' '), cmp.Or(r.UserAgent, "-"), maxAgentBytes, &plainInPhrase), '\n')
}

// Parse reads the text of a line, without its end.
func Parse(text string) (r Request, ok bool) {
	var numbers [5]int64
	for i := range numbers {
		var field string
		var err error
		field, text, _ = strings.Cut(text, " ")
		if numbers[i], err = strconv.ParseInt(field, 10, 64); err != nil || numbers[i] < 0 || numbers[0] > lastMicros {
			return Request{}, false
		}
		if i == 1 && text == "" {
			return Request{Time: time.UnixMicro(numbers[0]).UTC(), Omitted: numbers[1]}, numbers[1] > 0
		}
	}
	r = Request{
		Time: time.UnixMicro(numbers[0]).UTC(), Status: int(numbers[1]), Took: time.Duration(numbers[2]) * time.Microsecond,
		BytesIn: numbers[3], BytesOut: numbers[4],
	}
	if !isPlain(text) { // a crash has joined two lines, or the disk has changed one
		return Request{}, false
	}
	for _, word := range [...]*string{&r.Outcome, &r.Wake, &r.Method, &r.Host, &r.Path} {
		if *word, text, ok = strings.Cut(text, " "); !ok {
			return Request{}, false
		}
		*word = orEmpty(*word)
	}
	r.UserAgent = orEmpty(text)
	return r, true
}

// lastMicros is the end of the year 9999, which JSON cannot pass.
const lastMicros = 253402300799_000000

func orEmpty(field string) string {
	if field == "-" {
		return ""
	}
	return field
}
