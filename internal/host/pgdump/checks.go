package pgdump

import (
	"context"
	"fmt"
)

// A check that calls the app's functions, or reads the clock or a setting, may refuse rows that it once let in:
// time has passed, or a table that it reads is not loaded yet. Such checks wait until all rows are there.
const changeableChecks = `
SELECT format('ALTER %s %s DROP CONSTRAINT %I', kind, name, conname),
	format('ALTER %s %s ADD CONSTRAINT %I %s', kind, name, conname, pg_get_constraintdef(c.oid)),
	format('COMMENT ON CONSTRAINT %I ON %s %s IS %L', conname, nullif(kind, 'TABLE'), name, obj_description(c.oid, 'pg_constraint'))
FROM pg_catalog.pg_constraint c, LATERAL (
	SELECT 'TABLE', conrelid::regclass::text WHERE conrelid <> 0
	UNION ALL SELECT 'DOMAIN', contypid::regtype::text WHERE contypid <> 0) checked (kind, name)
WHERE contype = 'c' AND coninhcount = 0 AND convalidated AND c.oid >= 16384
	AND (conbin ~ 'SQLVALUEFUNCTION' OR EXISTS (
		SELECT FROM regexp_matches(conbin, 'funcid ([0-9]+)', 'g') called, pg_catalog.pg_proc p
		WHERE p.oid = called[1]::oid AND (provolatile <> 'i' OR p.oid >= 16384)))`

// liftedCheck has the statements that put a check back.
type liftedCheck struct{ add, comment string }

// liftChecks acts once, before the first rows.
func (l *Loader) liftChecks(ctx context.Context) error {
	if l.hasRows {
		return nil
	}
	l.hasRows = true
	// With no search path, the statements name every schema.
	results := l.conn.Exec(ctx, "SET LOCAL search_path = '';"+changeableChecks)
	var drops []string
	for results.NextResult() {
		rows := results.ResultReader()
		for rows.NextRow() && len(rows.Values()) == 3 {
			drop, check := string(rows.Values()[0]), liftedCheck{string(rows.Values()[1]), string(rows.Values()[2])}
			if err := l.hold(drop + check.add + check.comment); err != nil {
				return err
			}
			drops, l.lifted = append(drops, drop), append(l.lifted, check)
		}
		_, _ = rows.Close() // closing the results gives its error too
	}
	err := results.Close()
	for i := 0; i < len(drops) && err == nil; i++ {
		err = l.conn.Exec(ctx, drops[i]).Close()
	}
	return err
}

func (l *Loader) replaceChecks(ctx context.Context) error {
	for _, check := range l.lifted {
		err := l.constrain(ctx, check.add)
		if err == nil {
			err = l.conn.Exec(ctx, check.comment).Close()
		}
		if err != nil {
			return fmt.Errorf("%s: %w", excerpt(check.add), err)
		}
	}
	return nil
}

// constrain adds a constraint. Rows that it refuses are kept, as they were in the dumped database, and it applies to later ones.
func (l *Loader) constrain(ctx context.Context, add string) error {
	err := l.conn.Exec(ctx, add).Close()
	if refusal, refused := verdict(err); refused && !l.inTransaction() && l.conn.Exec(ctx, add+" NOT VALID").Close() == nil {
		fmt.Fprintf(l.notes, "Skipped the validation of %s: %s\n", excerpt(add), refusal.Message)
		return nil
	}
	return explain(err)
}
