package image

import (
	"context"
	"sync/atomic"
)

// Progress counts the pages of a draft or a copy. A nil one counts nothing.
type Progress struct{ due, done atomic.Int64 }

type progressKey struct{}

// WithProgress has the work that is done under the result counted in p.
func WithProgress(ctx context.Context, p *Progress) context.Context {
	return context.WithValue(ctx, progressKey{}, p)
}

// ProgressOf may return nil.
func ProgressOf(ctx context.Context) *Progress {
	p, _ := ctx.Value(progressKey{}).(*Progress)
	return p
}

// Expect adds to the work.
func (p *Progress) Expect(pages uint64) {
	if p != nil {
		p.due.Add(int64(pages))
	}
}

// Did counts what is done of it.
func (p *Progress) Did(pages int) {
	if p != nil {
		p.done.Add(int64(pages))
	}
}

// Share returns how much of the known work is done, which is 1 while there is none.
func (p *Progress) Share() float64 {
	if due := p.due.Load(); due > 0 {
		return min(float64(p.done.Load())/float64(due), 1)
	}
	return 1
}
