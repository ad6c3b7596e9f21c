package api

import (
	"context"
	"net/http"
	"slices"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/failpoint"
	"tidewell/internal/front/account"
	"tidewell/internal/peer"
	"tidewell/internal/stack"
	"tidewell/internal/stack/usage"
	"tidewell/internal/wait"
)

const owedBookPause = time.Second

// closeBook gives a stack's usage to its account.
func (a *API) closeBook(ctx context.Context, id app.ID, last stack.Usage) error {
	if id.Account() == "" || failpoint.Removed(failpoint.Book) {
		return nil
	}
	failpoint.Hit("destroy.sealed")
	defer failpoint.Hit("destroy.billed")
	ctx, cancel := outlastingClient(ctx)
	defer cancel()
	return a.accounts().CloseBook(ctx, id, last.Book, last.Applied)
}

// closeBookOrOwe comes before any replica is deleted. If only that can make room for the book, the operator may have it closed afterwards.
func (a *API) closeBookOrOwe(ctx context.Context, id app.ID, last stack.Usage, byOperator bool) (owed *stack.Usage, _ error) {
	err := a.closeBook(ctx, id, last)
	if err == nil {
		return nil, nil
	}
	dir := a.Cluster.Directory
	shards := [][]peer.ID{dir.Voters(account.ShardOfBooks(id.Account())), dir.Voters(directory.ShardOfName(id.Name()))}
	if !byOperator || !lacksOnlyRoom(shards, a.Cluster.IsDown, a.isShort) {
		return nil, failure(http.StatusServiceUnavailable, "the app is not deleted until its account has its usage, so repeat `tidewell destroy`: %v", err)
	}
	a.logUnbilled(id, last.Book, err) // in case this node ends first
	return &last, nil
}

// lacksOnlyRoom reports whether each group has a quorum that is up, and one of them none that has room.
func lacksOnlyRoom(groups [][]peer.ID, isDown, isShort func(peer.ID) bool) (lacks bool) {
	for _, voters := range groups {
		up := slices.DeleteFunc(slices.Clone(voters), isDown)
		if len(up) <= len(voters)/2 {
			return false
		}
		lacks = lacks || len(slices.DeleteFunc(up, isShort)) <= len(voters)/2
	}
	return lacks
}

func (a *API) isShort(node peer.ID) bool {
	listed, _ := a.Cluster.Members.Get(node)
	return listed.Short || node == a.peers.Self() && a.Stacks.Pace.DiskIsFull()
}

// closeOwedBook follows the deletion, and must precede the name's release.
func (a *API) closeOwedBook(ctx context.Context, id app.ID, owed *stack.Usage) error {
	if owed == nil {
		return nil
	}
	ctx, cancel := outlastingClient(ctx)
	defer cancel()
	for {
		err := a.closeBook(ctx, id, *owed)
		if err == nil {
			a.Logger.Info("an account has got the usage of its destroyed app", "stack", id)
			return nil
		} else if !wait.For(ctx, owedBookPause) {
			return failure(http.StatusServiceUnavailable, "the app's data is deleted to make room, but its account lacks its usage, which is in the log of %s: %v; finish with `tidewell destroy --lost %s`",
				a.Cluster.Members.Self().Name, err, id.Name())
		}
	}
}

func (a *API) logUnbilled(id app.ID, book usage.Book, cause error) {
	a.Logger.Error("an account lacks the usage of its destroyed app", "stack", id, "months", book.Periods(usage.Window{}, usage.Month, a.Stacks.Clock.Now()), "error", cause)
}

// closeLostBook takes what any copy that is left has.
func (a *API) closeLostBook(r *http.Request, entry directory.App) (owed *stack.Usage, _ error) {
	if entry.ID.Account() != "" {
		if book, ok := a.bookOf(r.Context(), entry); ok {
			return a.closeBookOrOwe(r.Context(), entry.ID, book.Usage, !callerOf(r).limited)
		}
	}
	return nil, nil
}
