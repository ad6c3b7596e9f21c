package api

import (
	"cmp"
	"context"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/format"
	"tidewell/internal/stack/archive"
	"tidewell/internal/stack/usage"
)

// EachBill visits the sum of each account's books, as if all its apps ended now. It passes over one that would be too low, and stops at visit's failure.
func (a *API) EachBill(ctx context.Context, visit func(app.AccountID, usage.Book) error) error {
	owners, failure := a.accounts().Export(ctx, new(directory.Gaps))
	for _, owner := range owners {
		sum, err := a.sumOfBooks(ctx, owner.ID)
		if failure = cmp.Or(failure, err); err == nil && len(sum.Rows) > 0 {
			if err := visit(owner.ID, sum); err != nil {
				return err
			}
		}
	}
	return failure
}

func (a *API) sumOfBooks(ctx context.Context, owner app.AccountID) (usage.Book, error) {
	all, err := a.booksOf(ctx, owner, func(app.ID) bool { return true }, func(ctx context.Context, entry directory.App) (openBook, bool) {
		found, answered := a.Stacks.NewestUsage(ctx, entry.ID, entry.Replicas)
		return openBook{Usage: found}, answered
	})
	now, each := usage.Dated(a.Stacks.Clock), []usage.Book{all.closed.Earlier}
	for _, closed := range all.closed.Latest {
		each = append(each, closed.Book)
	}
	for _, open := range all.open {
		each = append(each, open.Usage.Book.Closed(now))
	}
	return usage.Sum(now.Surely(), each...), cmp.Or(err, lackOf(all.silent))
}

// restoreBill gives an account what it had used in another cluster. In its own, the apps that are left still have their share of that.
func (a *API) restoreBill(ctx context.Context, lineage archive.Lineage, owner app.AccountID) error {
	own, err := archive.OwnLineage(ctx, a.Cluster.Directory)
	if err != nil || own == lineage.Name {
		return err
	} else if a.Cluster.Members.Level() < format.Eight { // such a node would forget that this was done
		return nil
	}
	book, err := lineage.Bill(ctx, owner)
	if err != nil || len(book.Rows) == 0 {
		return err
	}
	if err := a.accounts().Inherit(ctx, owner, book); err != nil || a.Archiver == nil {
		return err
	}
	if book, err = a.sumOfBooks(ctx, owner); err == nil { // a restore from this cluster may come before the keeper's next round
		err = a.Archiver.NoteBill(ctx, owner, book)
	}
	if err != nil {
		a.Logger.Warn("an account's usage was not archived; it will be tried again", "account", owner.Name(), "error", err)
	}
	return nil
}
