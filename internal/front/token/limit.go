package token

import (
	"cmp"
	"context"
	"math/rand/v2"
	"time"

	"tidewell/internal/wait"
)

const rivalPause, withdrawPatience = 200 * time.Millisecond, time.Minute

// CreateWithin is Create for an account that may have only so many tokens. It fails with ErrTooMany.
//
// Tokens lie on several shards, so no write can count them. A token is handed out only if a count
// that began after it was stored is within the limit, and the last of any rivals counts them all.
func (s Store) CreateWithin(ctx context.Context, grant Grant, limit int) (string, error) {
	for {
		if others, err := s.ListOf(ctx, grant.Account, nil); err != nil || len(others) >= limit {
			return "", cmp.Or(err, ErrTooMany)
		}
		token, err := s.Create(ctx, grant)
		if err != nil {
			return "", err
		}
		all, err := s.ListOf(ctx, grant.Account, nil)
		if err == nil && len(all) <= limit {
			return token, nil
		} else if err = cmp.Or(s.withdraw(ctx, grant.Name), err); err != nil {
			return "", err
		}
		wait.For(ctx, rand.N(rivalPause))
	}
}

func (s Store) withdraw(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), withdrawPatience)
	defer cancel()
	return s.Revoke(ctx, name)
}
