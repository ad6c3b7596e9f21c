package directory

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
)

// EndEra has what was read from a shard be read again. See Era.
func (d *Directory) EndEra(s Shard) { d.eras[s].Add(1) }

// RevokeTokens deletes the tokens of a shard that has lost changes, as its recovery would.
func (d *Directory) RevokeTokens(ctx context.Context, s Shard) error {
	for want := (scan{Prefix: TokenKeyPrefix, Limit: maxScanEntries}); ; {
		page, err := d.ask(ctx, request{Shard: s, Scan: &want})
		if err != nil {
			return fmt.Errorf("list the tokens of shard %d: %w", s, err)
		}
		for _, e := range page.Entries {
			name := strings.TrimPrefix(e.Key, TokenKeyPrefix)
			if err := d.Delete(ctx, e.Key, e.Version); err != nil && !errors.Is(err, ErrConflict) {
				return fmt.Errorf("revoke the token %s: %w", name, err)
			}
			slog.Warn("a token was revoked, as its shard's history has forked; make it again if it is still wanted", "token", name)
		}
		if !page.More {
			return nil
		}
	}
}
