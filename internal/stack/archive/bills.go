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
const billsEvery, billsShare, firstBillsAfter = 10 * time.Minute, 20, 10 * time.Second

func (l Lineage) billPath(id app.AccountID) string { return path.Join(l.Name, "bills", string(id)) }

// Bill returns what an account had used, which is nothing if the archive has no whole copy.
func (l Lineage) Bill(ctx context.Context, id app.AccountID) (book usage.Book, _ error) {
	if err := l.load(ctx, l.billPath(id), &book); !isLost(err) {
		return book, err
	}
	return usage.Book{}, nil
}

// keepBills is the work of the roster's keeper.
func (a *Archiver) keepBills(ctx context.Context) {
	for pause := firstBillsAfter; a.EachBill != nil && wait.For(ctx, pause); {
		began := time.Now()
		if a.isFirstUp(a.keepers()) {
			err := a.EachBill(ctx, func(id app.AccountID, book usage.Book) error {
				if err := a.checkKey(ctx); err != nil {
					return err
				}
				return a.lineage.save(ctx, a.lineage.billPath(id), book)
			})
			if err != nil && ctx.Err() == nil {
				a.Logger.Warn("some accounts' usage was not archived; it will be tried again", "error", err)
			}
		}
		pause = max(billsEvery, billsShare*time.Since(began))
	}
}
