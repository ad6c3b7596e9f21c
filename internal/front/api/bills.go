package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/front/account"
	"tidewell/internal/front/client"
	"tidewell/internal/peer"
	"tidewell/internal/stack"
	"tidewell/internal/stack/usage"
)

const (
	bookCall    = "api.book"
	booksAtOnce = 16
	// billsPerAccount bounds those that one node adds up at once for a caller.
	billsPerAccount = 2
)

type openBook struct {
	Usage       stack.Usage `cbor:"1,keyasint"`
	Unconfirmed bool        `cbor:"2,keyasint,omitempty"`
}

func (a *API) serveBook(ctx context.Context, _ peer.ID, id app.ID) (openBook, error) {
	found, err := a.Stacks.Usage(ctx, id)
	return openBook{found, found.Unconfirmed}, err
}

// bookOf asks the first replica that can tell.
func (a *API) bookOf(ctx context.Context, entry directory.App) (book openBook, ok bool) {
	for _, node := range slices.DeleteFunc(slices.Clone(entry.Replicas), a.Cluster.IsDown) {
		asking, cancel := context.WithTimeout(ctx, findTimeout)
		asking, stop := a.peers.WhileAnswering(asking, node)
		book, err := peer.Call[openBook](asking, a.peers, node, bookCall, entry.ID)
		stop()
		if cancel(); err == nil {
			return book, true
		}
	}
	return book, false
}

// books are an account's. Each stack is in one of the three.
type books struct {
	open   map[app.ID]openBook
	closed account.ClosedBooks
	silent []app.ID
}

type bookReader func(context.Context, directory.App) (_ openBook, answered bool)

// booksOf reads the open books between two looks at the closed ones. A stack that is destroyed meanwhile is then in both, or in the second.
func (a *API) booksOf(ctx context.Context, owner app.AccountID, covers func(app.ID) bool, read bookReader) (all books, _ error) {
	for {
		before, err := a.accounts().ClosedBooks(ctx, owner)
		if err != nil {
			return all, err
		}
		listed, err := a.accounts().Get(ctx, owner)
		if err != nil {
			return all, err
		}
		all.open, all.silent = a.openBooks(ctx, slices.DeleteFunc(listed.Apps, func(id app.ID) bool { return !covers(id) }), read)
		if all.closed, err = a.accounts().ClosedBooks(ctx, owner); err != nil {
			return all, err
		} else if all.closed.Summed == before.Summed {
			break
		}
	}
	all.closed.Latest = slices.DeleteFunc(all.closed.Latest, func(last account.ClosedBook) bool {
		all.silent = slices.DeleteFunc(all.silent, func(id app.ID) bool { return id == last.ID })
		if !covers(last.ID) || all.open[last.ID].Usage.Applied > last.Applied { // its destroy came to nothing
			return true
		}
		delete(all.open, last.ID)
		return false
	})
	return all, nil
}

func (a *API) openBooks(ctx context.Context, ids []app.ID, read bookReader) (open map[app.ID]openBook, silent []app.ID) {
	entries := a.accounts().Find(ctx, ids)
	found, answered := make([]openBook, len(entries)), make([]bool, len(entries))
	var reads errgroup.Group
	reads.SetLimit(booksAtOnce)
	for i, entry := range entries {
		reads.Go(func() error { found[i], answered[i] = read(ctx, entry); return nil })
	}
	_ = reads.Wait()
	open = map[app.ID]openBook{}
	for i, entry := range entries {
		if answered[i] {
			open[entry.ID] = found[i]
		} else {
			silent = append(silent, entry.ID)
		}
	}
	return open, silent
}

func (a *API) accountUsage(w http.ResponseWriter, r *http.Request) error {
	window, windowErr := readWindow(r, defaultUsageAge)
	step, stepErr := readStep(r, window)
	if err := cmp.Or(windowErr, stepErr); err != nil {
		return err
	}
	owner, err := a.namedAccount(r)
	if err != nil {
		return err
	}
	by := callerOf(r)
	if by.limited {
		done, err := a.bills.await(r.Context(), by.withTeam(), billsPerAccount)
		if err != nil {
			return err
		}
		defer done()
	}
	covers := func(id app.ID) bool { return !by.limited || by.grant.Covers(id.Name()) }
	all, err := a.booksOf(r.Context(), owner.ID, covers, a.bookOf)
	if err != nil {
		return err
	}
	now := a.Stacks.Clock.Now()
	bill := client.AccountUsage{Name: owner.ID.Name(), Total: usage.Book{}.Total(window, now), Apps: []client.BilledApp{}}
	add := func(line client.BilledApp, book usage.Book) {
		if line.Total = book.Total(window, now); r.FormValue("by") != "" {
			line.Periods = book.Periods(window, step, now)
		}
		if !line.Total.IsNothing() {
			bill.Apps, bill.Total = append(bill.Apps, line), bill.Total.Plus(line.Total)
		}
	}
	for _, last := range all.closed.Latest {
		add(client.BilledApp{Name: last.ID.Name(), ID: last.ID, Destroyed: time.Unix(last.Unix, 0).UTC()}, last.Book)
	}
	for id, book := range all.open {
		bill.Unconfirmed = bill.Unconfirmed || book.Unconfirmed
		add(client.BilledApp{Name: id.Name(), ID: id}, book.Usage.Book)
	}
	slices.SortFunc(bill.Apps, func(a, b client.BilledApp) int {
		return cmp.Or(strings.Compare(a.Name, b.Name), a.Destroyed.Compare(b.Destroyed))
	})
	if len(by.grant.Patterns) == 0 {
		add(client.BilledApp{Name: client.EarlierApps}, all.closed.Earlier)
	}
	return Answer(w, bill, lackOf(all.silent))
}

// lackOf refuses a bill that would be too low.
func lackOf(silent []app.ID) (err error) {
	for _, id := range silent {
		err = errors.Join(err, fmt.Errorf("no replica of %s answers, so the account cannot be added up", id.Name()))
	}
	if err != nil {
		return failure(http.StatusServiceUnavailable, "%v; try again, or `tidewell recover` or `tidewell destroy --lost` what is lost for good", err)
	}
	return nil
}
