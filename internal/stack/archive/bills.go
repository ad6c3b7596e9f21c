package archive

import (
	"context"
	"path"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/stack/usage"
	"tidewell/internal/wait"
)

// Bills are stored every billsEvery, or less often if that would take over a share of the time. The first time lets a cluster's nodes start.
const billsEvery, billsShare, firstBillsAfter, billsRetry = 10 * time.Minute, 20, 10 * time.Second, time.Minute

func (l Lineage) billPath(id app.AccountID) string { return path.Join(l.Name, "bills", string(id)) }

// Bill returns what an account had used, which is nothing if the archive has no whole copy.
func (l Lineage) Bill(ctx context.Context, id app.AccountID) (book usage.Book, _ error) {
	if err := l.load(ctx, l.billPath(id), &book); !isLost(err) {
		return book, err
	}
	return usage.Book{}, nil
}

// NoteBill stores what an account has used.
func (a *Archiver) NoteBill(ctx context.Context, id app.AccountID, book usage.Book) error {
	return a.saveOrder(ctx, Lineage{}.billPath(id), book)
}

// keepBills is the work of the roster's keeper.
func (a *Archiver) keepBills(ctx context.Context) {
	for pause := firstBillsAfter; a.EachBill != nil && wait.For(ctx, pause); {
		if pause = billsRetry; !a.isFirstUp(a.keepers()) { // it may be the keeper soon
			continue
		}
		began := time.Now()
		if err := a.EachBill(ctx, func(id app.AccountID, book usage.Book) error { return a.NoteBill(ctx, id, book) }); err == nil {
			pause = billsEvery
		} else if ctx.Err() == nil {
			a.Logger.Warn("some accounts' usage was not archived; it will be tried again", "error", err)
		}
		pause = max(pause, billsShare*time.Since(began))
	}
}
