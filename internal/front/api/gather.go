package api

import (
	"errors"
	"io"
	"net/http"
	"strings"

	"tidewell/internal/front/client"
)

const (
	eventsType = "application/cbor-seq"
	// gatheredBytes is how much of a call's output a JSON answer has.
	gatheredBytes = 64 << 10
)

func wantsJSON(r *http.Request) bool {
	return strings.Contains(r.Header.Get("Accept"), "application/json")
}

// gatheringEvents turns a stream of Events into one answer, for a caller that asks for JSON. The app's home need not know.
func gatheringEvents(handler Handler) Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		if !wantsJSON(r) {
			return handler(w, r)
		}
		events, feed := io.Pipe()
		defer feed.Close()
		var output tail
		var end client.End
		ended := make(chan error, 1)
		go func() {
			var err error
			end, err = client.ReadEvents(events, &output, &output)
			_ = events.Close()
			ended <- err
		}()
		diverted := &eventDiverter{w, feed}
		if err := handler(diverted, r); err != nil || !diverted.isEvents() {
			return err
		}
		_ = feed.Close()
		err, status := <-ended, http.StatusOK
		outcome := client.Outcome{Output: string(output.last()), Version: end.Version, URL: end.URL, Bundle: end.Bundle, Undo: end.Undo, BootFailure: end.BootFailure}
		if refusal, ok := errors.AsType[*client.Error](err); ok {
			status, outcome.Error = refusal.Status, refusal.Message
		} else if err != nil {
			status, outcome.Error = http.StatusBadGateway, err.Error()
		}
		w.Header().Del("Content-Length")
		writeJSON(w, status, outcome)
		return nil
	}
}

// eventDiverter passes every other kind of answer on.
type eventDiverter struct {
	http.ResponseWriter
	events io.Writer
}

func (d *eventDiverter) isEvents() bool { return d.Header().Get("Content-Type") == eventsType }

func (d *eventDiverter) Unwrap() http.ResponseWriter { return d.ResponseWriter }

func (d *eventDiverter) WriteHeader(status int) {
	if !d.isEvents() {
		d.ResponseWriter.WriteHeader(status)
	}
}

func (d *eventDiverter) Write(p []byte) (int, error) {
	if d.isEvents() {
		return d.events.Write(p)
	}
	return d.ResponseWriter.Write(p)
}

// FlushError is what http.ResponseController looks for.
func (d *eventDiverter) FlushError() error {
	if d.isEvents() {
		return nil
	}
	return http.NewResponseController(d.ResponseWriter).Flush()
}

// tail keeps the last gatheredBytes.
type tail []byte

func (t *tail) Write(p []byte) (int, error) {
	if *t = append(*t, p...); len(*t) > 2*gatheredBytes {
		*t = append(tail(nil), t.last()...)
	}
	return len(p), nil
}

func (t *tail) last() []byte { return (*t)[max(0, len(*t)-gatheredBytes):] }
