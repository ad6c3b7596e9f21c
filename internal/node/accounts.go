package node

import (
	"context"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/front/account"
	"tidewell/internal/stack/usage"
	"tidewell/internal/wait"
)

const accountPatience = 5 * time.Second

// followAccount is ledger.Set.FollowAccount.
func (n *node) followAccount(id app.ID, own app.Standing) app.Standing {
	ctx, cancel := context.WithTimeout(n.ctx, accountPatience)
	defer cancel()
	return account.Store{Directory: n.cluster.Directory}.Follow(ctx, id, own)
}

// eachBill is archive.Options.EachBill.
func (n *node) eachBill(ctx context.Context, visit func(app.AccountID, usage.Book) error) error {
	if err := wait.On(ctx, n.serving); err != nil {
		return err
	}
	return n.calls.EachBill(ctx, visit)
}
