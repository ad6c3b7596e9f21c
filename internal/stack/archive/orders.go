package archive

import (
	"context"
	"errors"
	"path"
	"time"

	"github.com/fxamacker/cbor/v2"

	"tidewell/internal/app"
	"tidewell/internal/wait"
)

// An order that takes a right away is stored before it is confirmed. The roster and the points come later, and would be too late.

const orderPatience = 5 * time.Second

// standingNote is a stack's standing as of a place in its log.
type standingNote struct {
	Suspended    app.Suspension `cbor:"1,keyasint,omitempty"`
	AccountOrder int64          `cbor:"2,keyasint,omitempty"`
	Applied      uint64         `cbor:"3,keyasint"`
}

func (l Lineage) standingPath(id app.ID) string { return path.Join(l.Name, "standing", string(id)) }

func (l Lineage) revokedFolder() string { return path.Join(l.Name, "revoked") }

// NoteStanding returns once a restore would give the stack that standing.
func (a *Archiver) NoteStanding(ctx context.Context, id app.ID, standing app.Standing, applied uint64) error {
	return a.saveOrder(ctx, Lineage{}.standingPath(id), standingNote{standing.Suspension, standing.AccountOrder, applied})
}

// NoteAccount returns once a restore would give the account that standing.
func (a *Archiver) NoteAccount(ctx context.Context, id app.AccountID, standing app.Standing) error {
	return a.saveOrder(ctx, Lineage{}.accountPath(id), standingNote{Suspended: standing.Suspension, AccountOrder: standing.AccountOrder})
}

func (l Lineage) accountPath(id app.AccountID) string {
	return path.Join(l.Name, "accounts", string(id))
}

// AccountStanding returns the last that was noted, or else that of no order.
func (l Lineage) AccountStanding(ctx context.Context, id app.AccountID) (app.Standing, error) {
	var note standingNote
	if err := l.load(ctx, l.accountPath(id), &note); !isUnreadable(err) {
		return app.Standing{Suspension: note.Suspended, AccountOrder: note.AccountOrder}, err
	}
	return app.Standing{}, nil
}

// NoteRevoked returns once Revoked has the mark.
func (a *Archiver) NoteRevoked(ctx context.Context, mark string) error {
	return a.saveOrder(ctx, path.Join(Lineage{}.revokedFolder(), mark), true)
}

func (a *Archiver) saveOrder(ctx context.Context, name string, value any) error {
	encoded, err := cbor.Marshal(value)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*orderPatience)
	defer cancel()
	o := order{name, encoded}
	return a.orDeputy(ctx, a.saveOrderHere(ctx, o), orderCall, o)
}

func (a *Archiver) saveOrderHere(ctx context.Context, o order) error {
	ctx, cancel := context.WithTimeout(ctx, orderPatience)
	defer cancel()
	for {
		a.mu.Lock()
		lineage := a.lineage
		if a.mu.Unlock(); lineage.Name != "" {
			if err := a.checkKey(ctx); err != nil {
				return err
			}
			return lineage.save(ctx, path.Join(lineage.Name, o.Name), o.Value)
		} else if !wait.For(ctx, stopPoll) {
			return errors.New("the directory has not told this node the cluster's lineage")
		}
	}
}

// Revoked returns the marks of the revocations that the roster may lack. Only their names count, so damage undoes none.
func (l Lineage) Revoked(ctx context.Context) (marks []string, _ error) {
	entries, err := l.Bucket.List(ctx, l.revokedFolder())
	for _, entry := range entries {
		marks = append(marks, entry.Name)
	}
	return marks, err
}

// forgetRevoked takes marks that were listed before a whole roster was read, once that is stored.
func (a *Archiver) forgetRevoked(ctx context.Context, marks []string) {
	for _, mark := range marks {
		if err := a.lineage.Bucket.Remove(ctx, path.Join(a.lineage.revokedFolder(), mark)); err != nil {
			a.Logger.Warn("old objects stay in the archive", "error", err)
			return
		}
	}
}
