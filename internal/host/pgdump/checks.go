package pgdump

import (
	"cmp"
	"context"
	"fmt"
	"slices"
)

// A check that calls the app's functions, or reads the clock or a setting, may refuse rows that it once let in:
// time has passed, or a table that it reads is not loaded yet. Such checks wait until all rows are there.
const changeableChecks = `
SELECT format('ALTER %s %s', kind, name), quote_ident(conname), pg_get_constraintdef(c.oid),
	format('COMMENT ON CONSTRAINT %I ON %s %s IS %L', conname, nullif(kind, 'TABLE'), name, obj_description(c.oid, 'pg_constraint'))
FROM pg_catalog.pg_constraint c, LATERAL (
	SELECT 'TABLE', conrelid::regclass::text WHERE conrelid <> 0
	UNION ALL SELECT 'DOMAIN', contypid::regtype::text WHERE contypid <> 0) checked (kind, name)
WHERE contype = 'c' AND coninhcount = 0 AND convalidated AND c.oid >= 16384
	AND (conbin ~ 'SQLVALUEFUNCTION|COERCEVIAIO|ROWCOMPARE' OR EXISTS (
		SELECT FROM regexp_matches(conbin, 'funcid ([0-9]+)', 'g') called, pg_catalog.pg_proc p
		WHERE p.oid = called[1]::oid AND (provolatile <> 'i' OR pg_get_userbyid(proowner) = current_user)))`

// verbatim makes a definition read back as it was printed: it names every schema, and no constant depends on the app's settings.
const (
	verbatim          = noPath + verbatimConstants
	verbatimConstants = "SET LOCAL DateStyle = ISO; SET LOCAL IntervalStyle = postgres; SET LOCAL extra_float_digits = 3; SET LOCAL lc_monetary = 'C';"
)

type liftedCheck struct{ alter, name, definition, comment string }

// liftChecks acts once, before the first rows.
func (l *Loader) liftChecks(ctx context.Context) error {
	// A child's own copy of a check can go only after its parent's, so this takes rounds.
	for !l.hasRows {
		rows, err := l.query(ctx, verbatim+changeableChecks, 4)
		if err != nil {
			return err
		}
		for _, row := range rows {
			check := liftedCheck{row[0], row[1], row[2], row[3]}
			if err := l.conn.Exec(ctx, check.alter+" DROP CONSTRAINT "+check.name).Close(); err != nil {
				return err
			}
			l.lifted = append(l.lifted, check)
		}
		l.hasRows = len(rows) == 0
	}
	return nil
}

// query returns the rows that have that many columns.
func (l *Loader) query(ctx context.Context, sql string, columns int) (rows [][]string, _ error) {
	results := l.conn.Exec(ctx, sql)
	for results.NextResult() {
		result := results.ResultReader()
		for result.NextRow() && len(result.Values()) == columns {
			row := make([]string, columns)
			for i, value := range result.Values() {
				row[i] = string(value)
				if err := l.hold(row[i]); err != nil {
					return nil, err
				}
			}
			rows = append(rows, row)
		}
		_, _ = result.Close() // closing the results gives its error too
	}
	return rows, results.Close()
}

// replaceChecks keeps rows that a check now refuses, as they were in the dumped database. It then applies to later ones.
func (l *Loader) replaceChecks(ctx context.Context) error {
	for _, check := range slices.Backward(l.lifted) { // children first, so that their copies stay their own
		add := fmt.Sprintf("%s ADD CONSTRAINT %s %s", check.alter, check.name, check.definition)
		if err := l.addCheck(ctx, add+" NOT VALID;"+check.comment); err != nil {
			return fmt.Errorf("%s: %w", excerpt(add), explain(err))
		}
		err := cmp.Or(l.become(ctx, computing), l.conn.Exec(ctx, underPolicies+check.alter+" VALIDATE CONSTRAINT "+check.name).Close())
		if refusal, refused := verdict(err); refused {
			fmt.Fprintf(l.notes, "Skipped the validation of %s: %s\n", excerpt(add), refusal.Message)
		} else if err != nil {
			return fmt.Errorf("%s: %w", excerpt(add), explain(err))
		}
	}
	return nil
}

func (l *Loader) addCheck(ctx context.Context, add string) error {
	compares, err := l.mayMeanAppsEquality(ctx, add)
	if err != nil {
		return err
	} else if !compares {
		return l.conn.Exec(ctx, verbatim+add).Close()
	}
	if err := l.become(ctx, computing); err != nil {
		return err
	}
	return l.defineOnAppsPath(ctx, verbatimConstants+add)
}

// addForeignKey keeps rows that the key refuses, too. A partitioned table cannot have such a key, so its partitions get it.
func (l *Loader) addForeignKey(ctx context.Context, table, clause string) error {
	add := "ALTER TABLE " + table + " " + clause
	err := l.conn.Exec(ctx, add).Close()
	refusal, refused := verdict(err)
	if !refused || l.inTransaction() {
		return explain(err)
	}
	if l.conn.Exec(ctx, add+" NOT VALID").Close() == nil {
		fmt.Fprintf(l.notes, "Skipped the validation of %s: %s\n", excerpt(add), refusal.Message)
		return nil
	}
	partitions, _ := l.query(ctx, "SELECT relid FROM pg_catalog.pg_partition_tree("+literal(table)+") WHERE level = 1", 1) // err says more
	if len(partitions) == 0 {
		return explain(err)
	}
	fmt.Fprintf(l.notes, "Skipped %s: %s. Its present partitions get the key instead.\n", excerpt(add), refusal.Message)
	for _, partition := range partitions {
		if err := l.addForeignKey(ctx, partition[0], clause); err != nil {
			return err
		}
	}
	return nil
}
