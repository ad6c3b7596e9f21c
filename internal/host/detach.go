package host

import (
	"context"
	"io"
)

// detach returns a writer that passes output on to w, and fails once ctx ends even if w
// is blocked. A client that stops reading then holds up only its own call, never a Kill.
// Call finish outside all that Kill waits for: it returns once w is no longer in use.
func detach(ctx context.Context, w io.Writer) (_ io.Writer, finish func()) {
	if w == nil {
		return nil, func() {}
	}
	from, to := io.Pipe()
	stop := context.AfterFunc(ctx, func() { _ = to.Close() })
	copied := make(chan struct{})
	go func() {
		defer close(copied)
		_, err := io.Copy(w, from)
		from.CloseWithError(err)
	}()
	return to, func() {
		stop()
		_ = to.Close()
		<-copied
	}
}
