package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/fxamacker/cbor/v2"

	"tidewell/internal/app"
)

// Event is one item of a streamed answer. The last one, and only it, has an End.
type Event struct {
	Stdout []byte `cbor:"1,keyasint,omitempty"`
	Stderr []byte `cbor:"2,keyasint,omitempty"`
	End    *End   `cbor:"3,keyasint,omitempty"`
	// Recording comes just before a deploy's release is recorded.
	Recording *Recording `cbor:"4,keyasint,omitempty"`
	// Window is a terminal's new size. From a node it says that the command gets a terminal.
	Window *app.Window `cbor:"5,keyasint,omitempty"`
	// WantsReceipts asks a session's caller for an empty Event each ReceiptGap in which it has passed output on, also after its End.
	WantsReceipts bool `cbor:"6,keyasint,omitempty"`
}

// Recording identifies a release, so that a client which loses the stream can look for it.
type Recording struct {
	CreatedUnix int64  `cbor:"1,keyasint"`
	IfRecorded  End    `cbor:"2,keyasint"`
	Nonce       uint32 `cbor:"3,keyasint,omitempty"`
}

// streamLost is the error of a call that may have been sent, and has no answer or no End.
type streamLost struct {
	cause     error
	recording *Recording // nil unless one was announced
	// isInterrupted says that the caller gave the call up, as at a signal.
	isInterrupted bool
}

// noteInterrupt keeps an error from blaming the node if the caller gave the call up.
func noteInterrupt(ctx context.Context, err error) error {
	if lost, ok := errors.AsType[*streamLost](err); ok && errors.Is(ctx.Err(), context.Canceled) {
		lost.isInterrupted = true
	}
	return err
}

func (l *streamLost) what() string {
	if l.isInterrupted {
		return "interrupted"
	}
	return "lost the node"
}

func (l *streamLost) Error() string {
	return l.what() + " before it was known how the call ended, so it may or may not have taken effect; check with `tidewell status`: " + l.cause.Error()
}

func (l *streamLost) Unwrap() error { return l.cause }

// End says how a streamed call ended.
type End struct {
	Error   *Error `cbor:"1,keyasint,omitempty"`
	Exit    int    `cbor:"2,keyasint,omitempty"` // of a command
	Version int    `cbor:"3,keyasint,omitempty"` // of a new release
	URL     string `cbor:"4,keyasint,omitempty"` // where that release is served

	Dump app.Dump `cbor:"8,keyasint,omitempty"`
	// Bundle is what a build has made.
	Bundle string `cbor:"9,keyasint,omitempty"`
	// Undo is the point from just before a rewind, and BootFailure why the app does not run after it.
	Undo        uint64 `cbor:"70,keyasint,omitempty"`
	BootFailure string `cbor:"71,keyasint,omitempty"`
}

// Outcome is a streamed call's whole answer, for a caller that accepts only JSON.
type Outcome struct {
	// Error comes with a status that is not 200.
	Error string `json:"error,omitempty"`
	// Output is the end of what the call has printed.
	Output string `json:"output"`

	Version     int    `json:"version,omitempty"`
	URL         string `json:"url,omitempty"`
	Bundle      string `json:"bundle,omitempty"`
	Undo        uint64 `json:"undo,omitempty"`
	BootFailure string `json:"boot_failure,omitempty"`
}

// maxEventBytes bounds the output in one Event.
const maxEventBytes = 256 << 10

// ReadEvents copies a stream's output to stdout and stderr, which may be nil, until its End.
func ReadEvents(stream io.Reader, stdout, stderr io.Writer) (End, error) {
	return ReadSession(stream, stdout, stderr, func(app.Window) {})
}

// ReadSession is ReadEvents for a stream that may be a terminal's.
func ReadSession(stream io.Reader, stdout, stderr io.Writer, resized func(app.Window)) (End, error) {
	return readEvents(stream, stdout, stderr, func(event Event) {
		if event.Window != nil {
			resized(*event.Window)
		}
	})
}

func readEvents(stream io.Reader, stdout, stderr io.Writer, note func(Event)) (End, error) {
	limited := &io.LimitedReader{R: stream}
	events := cbor.NewDecoder(limited)
	var recording *Recording
	for {
		limited.N = 4 * maxEventBytes
		var event Event
		if err := events.Decode(&event); err != nil {
			if errors.Is(err, io.EOF) {
				err = io.ErrUnexpectedEOF
			}
			return End{}, &streamLost{cause: err, recording: recording}
		}
		recording = cmp.Or(event.Recording, recording)
		note(event)
		if err := writeOutput(stdout, event.Stdout); err != nil {
			return End{}, err
		}
		if err := writeOutput(stderr, event.Stderr); err != nil {
			return End{}, err
		}
		if end := event.End; end != nil && end.Error != nil {
			return End{}, end.Error
		} else if end != nil {
			return *end, nil
		}
	}
}

func writeOutput(w io.Writer, output []byte) error {
	if w == nil || len(output) == 0 {
		return nil
	}
	if _, err := w.Write(output); err != nil {
		return fmt.Errorf("write output: %w", err)
	}
	return nil
}

var errEventLost = errors.New("the other end has gone")

// EventWriter writes a stream of Events. It is safe for concurrent use.
type EventWriter struct {
	mu           sync.Mutex
	encoder      *cbor.Encoder
	begun, ended bool
}

// NewEventWriter returns a writer that passes each Event to w in one Write.
func NewEventWriter(w io.Writer) *EventWriter {
	return &EventWriter{encoder: cbor.NewEncoder(w)}
}

// Stdout returns a writer whose bytes become Events.
func (w *EventWriter) Stdout() io.Writer { return outputWriter{events: w} }

// Stderr returns a writer whose bytes become Events.
func (w *EventWriter) Stderr() io.Writer { return outputWriter{events: w, stderr: true} }

// Ping writes an empty Event, which fails soon after the other end has gone.
func (w *EventWriter) Ping() error { return w.write(Event{}) }

// AskForReceipts writes WantsReceipts.
func (w *EventWriter) AskForReceipts() error { return w.write(Event{WantsReceipts: true}) }

// sendReceipt may follow the End.
func (w *EventWriter) sendReceipt() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.encoder.Encode(Event{})
}

// Resize writes a Window.
func (w *EventWriter) Resize(window app.Window) error { return w.write(Event{Window: &window}) }

// Announce writes a Recording.
func (w *EventWriter) Announce(r Recording) error { return w.write(Event{Recording: &r}) }

// End writes the last Event. Later output is refused.
func (w *EventWriter) End(end End) error { return w.write(Event{End: &end}) }

// Withdraw reports whether nothing has been written, and if so refuses all later output.
func (w *EventWriter) Withdraw() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.ended = w.ended || !w.begun
	return !w.begun
}

func (w *EventWriter) write(event Event) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.ended {
		return errEventLost
	}
	w.begun, w.ended = true, event.End != nil
	if err := w.encoder.Encode(event); err != nil {
		w.ended = true // a stream with a gap must never get its End
		return fmt.Errorf("%w: %w", errEventLost, err)
	}
	return nil
}

type outputWriter struct {
	events *EventWriter
	stderr bool
}

func (o outputWriter) Write(p []byte) (written int, _ error) {
	for piece := range slices.Chunk(p, maxEventBytes) {
		event := Event{Stdout: piece}
		if o.stderr {
			event = Event{Stderr: piece}
		}
		if err := o.events.write(event); err != nil {
			return written, err
		}
		written += len(piece)
	}
	return written, nil
}
