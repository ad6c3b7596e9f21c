package history

import (
	"bufio"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"
)

// flushEvery lets a record be checked while it is still being written.
const flushEvery = time.Second

// Writer appends to a record. It is safe for concurrent use.
type Writer struct {
	mu      sync.Mutex // guards all below
	file    *os.File
	zip     *gzip.Writer
	flushed time.Time
	err     error
}

// Create starts a record. It never overwrites one.
func Create(path string) (*Writer, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return nil, fmt.Errorf("create the record: %w", err)
	}
	return &Writer{file: file, zip: gzip.NewWriter(file)}, nil
}

// Add appends an entry. Close reports any failure.
func (w *Writer) Add(entry Entry) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err == nil {
		w.err = json.NewEncoder(w.zip).Encode(entry)
	}
	if w.err == nil && time.Since(w.flushed) > flushEvery {
		w.err, w.flushed = w.zip.Flush(), time.Now()
	}
}

// Close ends the record.
func (w *Writer) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if err := errors.Join(w.err, w.zip.Close(), w.file.Close()); err != nil {
		return fmt.Errorf("write the record: %w", err)
	}
	return nil
}

// Run is a whole record.
type Run struct {
	Header
	Calls     []*Call
	Orders    []*Order
	Steps     []*Step
	Faults    []*Fault
	Arrivals  []*Arrivals
	Pressures []*Pressure
	Looks     []*Look
	Bills     []*Bill
	Audits    map[string]*Audit
	Replicas  map[string][]string // by stack, where they are known
}

// Load reads a record, and further files of entries, such as the faults that someone
// else injected. Each may be gzipped or plain. A gzipped one may be unfinished.
func Load(paths ...string) (*Run, error) {
	run := &Run{Audits: map[string]*Audit{}, Replicas: map[string][]string{}}
	for _, path := range paths {
		if err := run.load(path); err != nil {
			return nil, fmt.Errorf("read %s: %w", path, err)
		}
	}
	if run.Version != Version {
		return nil, fmt.Errorf("the record has format %d and this program reads %d: give the file that `tidelab chaos` wrote", run.Version, Version)
	}
	return run, nil
}

func (r *Run) load(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	buffered := bufio.NewReader(file)
	var text io.Reader = buffered
	magic, _ := buffered.Peek(2)
	zipped := string(magic) == "\x1f\x8b"
	if zipped {
		if text, err = gzip.NewReader(buffered); err != nil {
			return err
		}
	}
	decoder := json.NewDecoder(text)
	decoder.DisallowUnknownFields()
	for {
		var entry Entry
		if err := decoder.Decode(&entry); errors.Is(err, io.EOF) || zipped && errors.Is(err, io.ErrUnexpectedEOF) {
			return nil
		} else if err != nil {
			return err
		}
		r.add(entry)
	}
}

func (r *Run) add(e Entry) {
	switch {
	case e.Header != nil:
		r.Header = *e.Header
	case e.Call != nil:
		r.Calls = append(r.Calls, e.Call)
	case e.Order != nil:
		r.Orders = append(r.Orders, e.Order)
	case e.Step != nil:
		r.Steps = append(r.Steps, e.Step)
	case e.Fault != nil:
		r.Faults = append(r.Faults, e.Fault)
	case e.Arrivals != nil:
		r.Arrivals = append(r.Arrivals, e.Arrivals)
	case e.Pressure != nil:
		r.Pressures = append(r.Pressures, e.Pressure)
	case e.Look != nil:
		r.Looks = append(r.Looks, e.Look)
	case e.Placed != nil:
		r.Replicas[e.Placed.Stack] = append(r.Replicas[e.Placed.Stack], e.Placed.Replicas...)
	case e.Bill != nil:
		r.Bills = append(r.Bills, e.Bill)
	case e.Audit != nil:
		r.Audits[e.Audit.Stack] = e.Audit
	}
}
