package pgdump

import (
	"context"
	"fmt"
)

// A check that calls the app's functions or reads the clock may refuse rows that it once let in:
// time has passed, or a table that it reads is not loaded yet. Such checks wait until all rows are there.
const changeableChecks = `
SELECT format('ALTER TABLE %s DROP CONSTRAINT %I', conrelid::regclass, conname),
	format('ALTER TABLE %s ADD CONSTRAINT %I %s', conrelid::regclass, conname, pg_get_constraintdef(c.oid)),
	format('COMMENT ON CONSTRAINT %I ON %s IS %L', conname, conrelid::regclass, obj_description(c.oid, 'pg_constraint'))
FROM pg_catalog.pg_constraint c
WHERE contype = 'c' AND conrelid <> 0 AND coninhcount = 0 AND convalidated
	AND (pg_get_constraintdef(c.oid) ~ '(now|_timestamp|age|current_setting)[(]|CURRENT_|LOCALTIME' OR EXISTS (
		SELECT FROM pg_catalog.pg_depend WHERE classid = c.tableoid AND objid = c.oid AND refclassid = 'pg_catalog.pg_proc'::regclass))`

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

// replaceChecks keeps the rows that a check now refuses, as the dumped database did, and applies it to later ones.
func (l *Loader) replaceChecks(ctx context.Context) error {
	for _, check := range l.lifted {
		err := l.conn.Exec(ctx, check.add+";"+check.comment).Close()
		if refusal, refused := verdict(err); refused {
			fmt.Fprintf(l.notes, "Skipped the validation of %s: %s\n", excerpt(check.add), refusal.Message)
			err = l.conn.Exec(ctx, check.add+" NOT VALID;"+check.comment).Close()
		}
		if err != nil {
			return fmt.Errorf("%s: %w", excerpt(check.add), err)
		}
	}
	return nil
}
