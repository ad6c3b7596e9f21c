package host

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
)

// outputPipe is a pipe whose write end goes to a tenant, and whose content the node
// copies to a sink and, for a while, to an echo.
type outputPipe struct {
	*os.File // the write end
	// lent is held by a save, during which the write end must stay open.
	lent   sync.Mutex
	copied chan struct{}

	mu   sync.Mutex
	sink io.WriteCloser // may be nil
	echo io.Writer      // may be nil; dropped at its first error
}

// tenantPipe returns a pipe that the tenant may open again as /dev/stdout or /dev/stdin.
func tenantPipe(uid int) (r, w *os.File, err error) {
	if r, w, err = os.Pipe(); err != nil {
		return nil, nil, fmt.Errorf("make pipe: %w", err)
	}
	if err := w.Chown(uid, uid); err != nil {
		return nil, nil, errors.Join(err, r.Close(), w.Close())
	}
	return r, w, nil
}

func newOutputPipe(uid int, sink io.WriteCloser, echo io.Writer) (*outputPipe, error) {
	r, w, err := tenantPipe(uid)
	if err != nil {
		return nil, err
	}
	o := &outputPipe{File: w, copied: make(chan struct{}), sink: sink, echo: echo}
	go func() {
		defer close(o.copied)
		defer r.Close()
		piece := make([]byte, 16<<10)
		for n, err := r.Read(piece); err == nil; n, err = r.Read(piece) {
			o.deliver(piece[:n])
		}
	}()
	return o, nil
}

func (o *outputPipe) deliver(text []byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.sink != nil {
		_, _ = o.sink.Write(text) // a log never fails
	}
	if o.echo != nil {
		if _, err := o.echo.Write(text); err != nil {
			o.echo = nil
		}
	}
}

// stopEcho returns once the echo will not be written to again.
func (o *outputPipe) stopEcho() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.echo = nil
}

// close returns once everything is copied. The tenant's processes must be gone.
func (o *outputPipe) close() {
	o.lent.Lock()
	_ = o.Close()
	o.lent.Unlock()
	<-o.copied
	if o.sink != nil {
		_ = o.sink.Close()
	}
}
