package client

import (
	"context"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"tidewell/internal/wait"
)

// ReceiptGap is how often a caller that takes output says so. The sockets on the way hold megabytes, which hide a slow reader's progress for minutes.
const ReceiptGap = time.Second

// receipts tells a node that asks for it that output is being taken.
type receipts struct{ areWanted, isDue atomic.Bool }

func (r *receipts) send(ctx context.Context, events *EventWriter) {
	for wait.For(ctx, ReceiptGap) {
		if r.areWanted.Load() && r.isDue.Swap(false) && events.sendReceipt() != nil {
			return
		}
	}
}

// watch returns w, which may be nil, so that each piece that it takes makes a receipt due.
func (r *receipts) watch(w io.Writer) io.Writer {
	if w == nil {
		w = io.Discard
	}
	return receiptedWriter{w, r}
}

type receiptedWriter struct {
	w io.Writer
	*receipts
}

func (r receiptedWriter) Write(p []byte) (written int, _ error) {
	const pieceBytes = 32 << 10 // so a reader of little over 1 kB/s is waited for
	for piece := range slices.Chunk(p, pieceBytes) {
		n, err := r.w.Write(piece)
		if written += n; err != nil {
			return written, err
		}
		r.isDue.Store(true)
	}
	return written, nil
}
