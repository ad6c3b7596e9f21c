package member

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"tidewell/internal/cluster/deposit"
	"tidewell/internal/cluster/peer"
	"tidewell/internal/failpoint"
	"tidewell/internal/store/group/marks"
	"tidewell/internal/store/statefile"
)

const (
	keepCall, spendCall = "member.keep", "member.spend"

	receiptName                    = ".receipt"
	receiptFormat statefile.Format = "tidewell receipt 1"
)

type keepRequest struct {
	Number  uint64 `cbor:"1,keyasint"`
	Counter uint64 `cbor:"2,keyasint"`
}

func (l *List) receiptPath() string { return filepath.Join(l.cfg.GuardedDir, receiptName) }

func (l *List) serveKeep(_ context.Context, from peer.ID, req keepRequest) (struct{}, error) {
	if l.identity.witness(from, req.Counter) > req.Counter {
		return struct{}{}, errRolledBack
	}
	l.safe.Keep(from, req.Number)
	return struct{}{}, nil
}

func (l *List) serveSpend(_ context.Context, from peer.ID, run uint64) (uint64, error) {
	return l.safe.Spend(from, run), nil
}

// Deposit lets this node's next start believe these marks, even after a reboot, if enough neighbours are up at both times.
// No log may be written afterwards. It gives up if a neighbour casts doubt on the machine's memory.
func (l *List) Deposit(logs map[string]marks.Value, castsDoubt func(peer.ID) bool) error {
	near, witnesses := l.neighbourhood().near, len(l.witnesses())
	receipt := deposit.Receipt{Number: uint64(peer.NewID()), Needed: deposit.Needed(witnesses, heardAtStart(len(near), witnesses)), Marks: logs}
	if len(near) < receipt.Needed {
		return nil
	}
	ctx, cancel := context.WithTimeout(l.ctx, farewellTimeout)
	defer cancel()
	var mu sync.Mutex // guards the holders
	var calls sync.WaitGroup
	for _, id := range near {
		calls.Go(func() {
			if _, err := peer.Call[struct{}](ctx, l.Peers, id, keepCall, keepRequest{receipt.Number, l.identity.get().Counter}); err == nil {
				mu.Lock()
				defer mu.Unlock()
				receipt.Holders = append(receipt.Holders, id)
			}
		})
	}
	calls.Wait()
	if len(receipt.Holders) < receipt.Needed || slices.ContainsFunc(near, castsDoubt) || l.ctx.Err() != nil {
		return nil
	}
	failpoint.Hit("deposit.kept")
	return l.cfg.Reserve.Lend(func() error { return receiptFormat.Save(l.receiptPath(), receipt) })
}

// TakeRedeemed returns, once, the marks that this node stopped with, if its neighbours have shown that nothing ran since.
func (l *List) TakeRedeemed() (logs map[string]marks.Value) {
	logs, l.redeemed = l.redeemed, nil
	return logs
}

// redeem spends the deposit of the last stop. The question to the witnesses has done so already, unless they have changed since.
func (l *List) redeem(ctx context.Context) error {
	var receipt deposit.Receipt
	if err := receiptFormat.Load(l.receiptPath(), &receipt); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		l.cfg.Logger.Warn("ignoring the marks of the last stop", "error", err)
		return nil
	}
	answers := map[peer.ID]bool{}
	for retry := newBackoff(500 * time.Millisecond); ; {
		l.askHolders(ctx, receipt, answers)
		spent, proven := receipt.Judge(answers, l.Removed)
		if proven {
			l.redeemed = receipt.Marks
		}
		if spent {
			break
		}
		if retry.shouldReport() {
			l.cfg.Logger.Warn("waiting for the neighbours that saw this node stop; start them, or give the IDs of those that are lost for good to --remove",
				"neighbours", l.namesByID(receipt.Holders))
		}
		if l.refreshTable(ctx); !retry.wait(ctx) {
			return fmt.Errorf("wait for the neighbours that saw this node stop: %w", ctx.Err())
		}
	}
	failpoint.Hit("deposit.spent")
	_ = os.Remove(l.receiptPath()) // one that stays, or comes back, is only spent again
	return nil
}

// askHolders asks each once. Those that could yet prove a spent deposit get only a short while.
func (l *List) askHolders(ctx context.Context, receipt deposit.Receipt, answers map[peer.ID]bool) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var mu sync.Mutex // guards answers
	var calls sync.WaitGroup
	for _, id := range receipt.Holders {
		calls.Go(func() {
			number, err := peer.Call[uint64](ctx, l.Peers, id, spendCall, l.run)
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				answers[id] = number == receipt.Number
			}
			if spent, proven := receipt.Judge(answers, l.Removed); spent && proven {
				cancel()
			} else if spent {
				time.AfterFunc(witnessGrace, cancel)
			}
		})
	}
	calls.Wait()
}
