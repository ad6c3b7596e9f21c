package guest

import (
	"context"
	"fmt"
	"io"
	"strings"
)

// Detach returns a writer that passes output on to w, and fails once ctx ends even if w
// is blocked. A client that stops reading then holds up only its own call, never a Kill.
// Defer finish outside all that Kill waits for: it returns once w is no longer in use.
// If w has not taken everything, finish makes that the outcome, unless there is an error already.
func Detach(ctx context.Context, w io.Writer) (_ io.Writer, finish func(outcome *error)) {
	if w == nil {
		return nil, func(*error) {}
	}
	from, to := io.Pipe()
	stop := context.AfterFunc(ctx, func() { _ = to.Close() })
	copied := make(chan error, 1)
	go func() {
		_, err := io.Copy(w, from)
		from.CloseWithError(err)
		copied <- err
	}()
	return to, func(outcome *error) {
		stop()
		_ = to.Close()
		if err := <-copied; err != nil && outcome != nil && *outcome == nil {
			*outcome = fmt.Errorf("deliver the output: %w", err)
		}
	}
}

// Head keeps the beginning of what is written to it.
type Head []byte

func (b *Head) Write(p []byte) (int, error) {
	const keptBytes = 1 << 20
	*b = append(*b, p[:min(len(p), keptBytes-len(*b))]...)
	return len(p), nil
}

func (b *Head) String() string { return strings.TrimSpace(string(*b)) }
