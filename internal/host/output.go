package host

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"tidewell/internal/host/advice"
	"tidewell/internal/host/applog"
)

// Only so much of the output is searched for advice. The rest costs the node about as much to read and drop as it cost the tenant to write.
// No writer is held back: Node would queue its lines until its heap is full.
const advisedBytesPerSecond, advisedBurstBytes = 4 * applog.BytesPerSecond, 16 << 20

// outputPipe is a pipe whose write end goes to a tenant, and whose content the node
// copies to a sink and, for a while, to an echo.
type outputPipe struct {
	*os.File // the write end
	// lent is held by a save, during which the write end must stay open.
	lent   sync.Mutex
	reader *os.File
	copied chan struct{}

	mu   sync.Mutex
	sink io.WriteCloser // may be nil
	echo io.Writer      // may be nil; dropped at its first error
	// advise, if set, returns lines of the platform's to follow a piece of output in the echo.
	advise func(piece []byte) []string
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
	o := &outputPipe{File: w, reader: r, copied: make(chan struct{}), sink: sink, echo: echo}
	go func() {
		defer close(o.copied)
		defer r.Close()
		if errors.Is(o.deliverAll(r), os.ErrDeadlineExceeded) {
			_ = o.deliverAll(bytes.NewReader(takeUnread(r)))
		}
	}()
	return o, nil
}

func (o *outputPipe) deliverAll(r io.Reader) error {
	piece := make([]byte, 16<<10)
	for {
		n, err := r.Read(piece)
		if err != nil {
			return err
		}
		o.deliver(piece[:n])
	}
}

// takeUnread returns what a pipe holds now, without waiting for more.
func takeUnread(pipe *os.File) (unread []byte) {
	raw, _ := pipe.SyscallConn() // fails only for a nil file
	_ = raw.Control(func(fd uintptr) {
		size, _ := unix.IoctlGetInt(int(fd), unix.TIOCINQ)
		unread = make([]byte, size)
		n, _ := unix.Read(int(fd), unread)
		unread = unread[:max(n, 0)]
	})
	return unread
}

func (o *outputPipe) deliver(text []byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.sink != nil {
		_, _ = o.sink.Write(text) // a log never fails
	}
	if o.advise != nil {
		for _, note := range o.advise(text) {
			text = fmt.Appendln(slices.Clip(text), note)
		}
	}
	if o.echo != nil {
		if _, err := o.echo.Write(text); err != nil {
			o.echo = nil
		}
	}
}

// adviseIn has a program's errors explained, in the log and in the echo.
func (o *outputPipe) adviseIn(log *applog.Log, adviser *advice.Adviser) {
	o.mu.Lock()
	defer o.mu.Unlock()
	budget := rate.NewLimiter(advisedBytesPerSecond, advisedBurstBytes)
	o.advise = func(piece []byte) []string {
		if !budget.AllowN(time.Now(), len(piece)) {
			return nil
		}
		notes := adviser.Read(piece)
		for _, note := range notes {
			log.Printf("%s", note)
		}
		return notes
	}
}

// stopEcho returns once the echo will not be written to again.
func (o *outputPipe) stopEcho() { o.setEcho(nil) }

func (o *outputPipe) setEcho(echo io.Writer) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.echo = echo
}

// close returns once everything is copied. The tenant's processes must be gone.
// It waits for no end of file, since they may have passed the write end to a process that stays.
func (o *outputPipe) close() {
	o.lent.Lock()
	_ = o.Close()
	o.lent.Unlock()
	_ = o.reader.SetReadDeadline(time.Now()) // fails if the copy has ended
	<-o.copied
	if o.sink != nil {
		_ = o.sink.Close()
	}
}
