package pgdump

import (
	"context"
	"fmt"
)

// underPolicies lets a query read tables that force row security on their owner. A dump turns that into an error.
const underPolicies = "SET LOCAL row_security = on;"

// refresh puts a materialized view off if it cannot be filled yet: through a function, it may read one that comes later.
func (l *Loader) refresh(ctx context.Context, statement string) error {
	err := l.fill(ctx, "", statement, true)
	if _, refused := verdict(err); !refused || l.inTransaction() {
		return explain(err)
	}
	l.unfilled = append(l.unfilled, statement)
	return l.hold(statement)
}

// refreshUnfilled tries those again for as long as one succeeds, and names the rest.
func (l *Loader) refreshUnfilled(ctx context.Context) error {
	for len(l.unfilled) > 0 {
		if err := l.become(ctx, computing); err != nil {
			return err
		}
		var left []string
		var skipped string
		for _, statement := range l.unfilled {
			err := l.refreshByAnyMeans(ctx, statement)
			if refusal, refused := verdict(err); refused {
				left = append(left, statement)
				skipped += fmt.Sprintf("Skipped %s: %s\n", excerpt(statement), refusal.Message)
			} else if err != nil {
				return fmt.Errorf("%s: %w", excerpt(statement), explain(err))
			}
		}
		if len(left) == len(l.unfilled) {
			fmt.Fprint(l.notes, skipped)
			break
		}
		l.unfilled = left
	}
	return nil
}

func (l *Loader) refreshByAnyMeans(ctx context.Context, statement string) error {
	const notPermitted = "42501"
	err := l.fill(ctx, "", statement, true)
	if refusal, refused := verdict(err); !refused || refusal.Code != notPermitted {
		return err
	}
	if err = l.fill(ctx, underPolicies, statement, true); err == nil {
		fmt.Fprintf(l.notes, "Ran %s under row security: it has the rows that the policies show to a new session\n", excerpt(statement))
	}
	return err
}
