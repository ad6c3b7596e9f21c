package account

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/stack/usage"
)

const (
	// The books have a key of their own, since each call with a token reads its account's.
	closedKeyPrefix = "closed-books/"
	// itemizedBytes is the size from which the older half of them is added up.
	itemizedBytes = 32 << 10
)

// ClosedBook is what a stack had used when it was destroyed.
type ClosedBook struct {
	ID   app.ID     `cbor:"1,keyasint"`
	Book usage.Book `cbor:"2,keyasint"`
	// Applied is the place in the stack's log that Book is of.
	Applied uint64 `cbor:"3,keyasint"`
	Unix    int64  `cbor:"4,keyasint"`
}

// ClosedBooks are those of one account: see journal/design/closed-books.md.
type ClosedBooks struct {
	// Latest has the oldest first.
	Latest []ClosedBook `cbor:"1,keyasint,omitempty"`
	// Earlier is the sum of the Summed stacks that have left Latest.
	Earlier usage.Book `cbor:"2,keyasint,omitzero"`
	Summed  int        `cbor:"3,keyasint,omitempty"`
	// Inherited says that Earlier has what the account had used before a restore.
	Inherited bool `cbor:"4,keyasint,omitempty"`
}

// ShardOfBooks returns the shard that has an account's closed books.
func ShardOfBooks(id app.AccountID) directory.Shard {
	return directory.ShardOfKey(closedKeyPrefix + string(id))
}

// ClosedBooks returns an account's.
func (s Store) ClosedBooks(ctx context.Context, id app.AccountID) (ClosedBooks, error) {
	books, _, err := s.readClosed(ctx, id)
	return books, err
}

func (s Store) readClosed(ctx context.Context, id app.AccountID) (books ClosedBooks, _ directory.Entry, _ error) {
	entry, err := s.Directory.Get(ctx, closedKeyPrefix+string(id))
	if errors.Is(err, directory.ErrNotFound) {
		return books, entry, nil
	} else if err != nil {
		return books, entry, fmt.Errorf("read what the destroyed apps of %s have used: %w", id.Name(), err)
	}
	err = cbor.Unmarshal(entry.Value, &books)
	return books, entry, err
}

// CloseBook gives a stack's book to its account. It must come before the stack gives up its name, and can be repeated at any time.
//
// A book is taken only while its stack has the name, and summed only after that. So none is summed twice.
func (s Store) CloseBook(ctx context.Context, id app.ID, book usage.Book, applied uint64) error {
	now := usage.Dated(s.Clock)
	closed := ClosedBook{ID: id, Book: book.Closed(now), Applied: applied, Unix: now.Unix}
	for {
		books, entry, err := s.readClosed(ctx, id.Account())
		if err != nil {
			return err
		}
		if named, err := s.Directory.Lookup(ctx, id.Name()); errors.Is(err, directory.ErrNotFound) {
			return nil
		} else if named.ID != id {
			return err
		}
		if len(entry.Value) > itemizedBytes {
			s.sumOlderHalf(ctx, &books, now.Surely())
		}
		if at := slices.IndexFunc(books.Latest, func(other ClosedBook) bool { return other.ID == id }); at < 0 {
			books.Latest = append(books.Latest, closed)
		} else if books.Latest[at].Applied < applied {
			books.Latest[at] = closed
		} else {
			return nil
		}
		if err := s.putClosed(ctx, id.Account(), books, entry); !errors.Is(err, directory.ErrConflict) {
			return err
		}
	}
}

// Inherit adds what the account had used in a cluster that it was restored from. A second call does nothing.
func (s Store) Inherit(ctx context.Context, id app.AccountID, book usage.Book) error {
	for {
		books, entry, err := s.readClosed(ctx, id)
		if err != nil || books.Inherited {
			return err
		}
		books.Earlier, books.Inherited = usage.Sum(usage.Dated(s.Clock).Surely(), books.Earlier, book), true
		if err := s.putClosed(ctx, id, books, entry); !errors.Is(err, directory.ErrConflict) {
			return err
		}
	}
}

func (s Store) putClosed(ctx context.Context, id app.AccountID, books ClosedBooks, read directory.Entry) error {
	value, err := cbor.Marshal(books)
	if err == nil {
		_, err = s.Directory.Put(ctx, closedKeyPrefix+string(id), value, read.Version)
	}
	return err
}

func (s Store) sumOlderHalf(ctx context.Context, books *ClosedBooks, now time.Time) {
	var older []app.ID
	for _, closed := range books.Latest[:len(books.Latest)/2] {
		older = append(older, closed.ID)
	}
	for _, named := range s.Find(ctx, older) {
		older = slices.DeleteFunc(older, func(id app.ID) bool { return id == named.ID })
	}
	summed := []usage.Book{books.Earlier}
	books.Latest = slices.DeleteFunc(books.Latest, func(closed ClosedBook) bool {
		goes := slices.Contains(older, closed.ID)
		if goes {
			summed = append(summed, closed.Book)
		}
		return goes
	})
	books.Earlier, books.Summed = usage.Sum(now, summed...), books.Summed+len(older)
}
