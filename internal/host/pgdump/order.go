package pgdump

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
)

// pg_dump puts all rows after all tables, in the order of their names. But a row may need those
// of a later table, and PostGIS needs the row of an SRID even to define a column with it.

// Spool keeps a part of a dump for a second reading. It may refuse a write for lack of room.
type Spool interface {
	io.WriteCloser
	// Reread returns all that was written, or the error of a write.
	Reread() (io.Reader, error)
}

// UseSpools lets the loader depart from the dump's order.
func (l *Loader) UseSpools(newSpool func() Spool) { l.newSpool = newSpool }

// order is what a Loader has taken out of turn.
type order struct {
	newSpool  func() Spool
	dependent []string // of dependentTables
	postponed []postponedRows
	early     string // a COPY that has run already
}

type postponedRows struct {
	statement string
	rows      Spool
}

// dependentTables lists those whose rows may read another table as they are stored.
const dependentTables = `
SELECT DISTINCT attrelid::regclass FROM pg_attribute JOIN pg_type t ON t.oid = atttypid LEFT JOIN pg_attrdef ON (attrelid, attnum) = (adrelid, adnum)
WHERE attrelid >= 16384 AND (atttypmod < 0 AND ARRAY[t.oid, typbasetype, typelem] && ARRAY(SELECT oid FROM pg_type WHERE typname = 'geography')
	OR attgenerated = 's' AND EXISTS (SELECT FROM regexp_matches(adbin, 'funcid ([0-9]+)', 'g') called WHERE called[1]::oid >= 16384))`

func (l *Loader) findDependentTables(ctx context.Context) error {
	if l.hasRows || l.newSpool == nil || l.inTransaction() {
		return nil
	}
	tables, err := l.query(ctx, noPath+dependentTables, 1)
	l.dependent = slices.Concat(tables...)
	return err
}

// refusalOfAnyone is verdict for a statement that may call PostGIS, which gives all its errors as internal ones.
func (l *Loader) refusalOfAnyone(err error) (*pgconn.PgError, bool) {
	refusal, refused := verdict(err)
	return refusal, !l.inTransaction() && (refused || refusal != nil && refusal.Code == "XX000")
}

// copyRows postpones those that may have been refused for lack of later ones.
func (l *Loader) copyRows(ctx context.Context, statement string, rows *copyRows) error {
	if rows.areNone() || statement == l.early { // an empty table may be a skipped extension's
		_, err := io.Copy(io.Discard, rows)
		return err
	} else if table := copiesTo.FindStringSubmatch(statement); table == nil || !slices.Contains(l.dependent, table[1]) {
		_, err := l.conn.CopyFrom(ctx, rows, statement)
		return err
	}
	spool := l.newSpool()
	kept := io.TeeReader(rows, unfailing{spool})
	_, err := l.conn.CopyFrom(ctx, kept, statement)
	if _, refused := l.refusalOfAnyone(err); !refused {
		return cmp.Or(err, spool.Close())
	}
	l.postponed = append(l.postponed, postponedRows{statement, spool})
	_, err = io.Copy(io.Discard, kept)
	return err
}

// unfailing leaves a spool's error to Reread, which most loads never call.
type unfailing struct{ Spool }

func (w unfailing) Write(p []byte) (int, error) {
	_, _ = w.Spool.Write(p)
	return len(p), nil
}

// copyPostponed goes round until all have failed in a row, since they may need each other.
func (l *Loader) copyPostponed(ctx context.Context) error {
	for failures := 0; len(l.postponed) > 0; {
		next := l.postponed[0]
		rows, err := next.rows.Reread()
		if err = cmp.Or(err, l.become(ctx, computing)); err == nil {
			_, err = l.conn.CopyFrom(ctx, rows, next.statement)
		}
		_, refused := l.refusalOfAnyone(err)
		switch failures++; {
		case err == nil:
			_ = next.rows.Close()
			l.postponed, failures = l.postponed[1:], 0
		case refused && failures < len(l.postponed):
			l.postponed = append(l.postponed[1:], next)
		default:
			return fmt.Errorf("%s: %w", excerpt(next.statement), explain(err))
		}
	}
	return nil
}

func (l *Loader) dropPostponed() {
	for _, left := range l.postponed {
		_ = left.rows.Close()
	}
}

func (l *Loader) lacksSRID(err error, statement string) bool {
	refusal, refused := l.refusalOfAnyone(err)
	return refused && l.newSpool != nil && l.early == "" && !copyIn.MatchString(statement) && strings.Contains(refusal.Message, "spatial_ref_sys")
}

// copySRIDsEarly reads on to the rows of spatial_ref_sys, and loads them. The script then goes on from where it was.
func (l *Loader) copySRIDsEarly(ctx context.Context, script *scanner, spool Spool) error {
	ahead := *script
	ahead.text, ahead.statement = bufio.NewReaderSize(io.TeeReader(script.text, spool), script.text.Size()), nil
	for l.early == "" {
		statement, err := ahead.next()
		if table := copiesTo.FindStringSubmatch(statement); table != nil && copyIn.MatchString(statement) {
			if strings.HasSuffix(strings.ReplaceAll(table[1], `"`, ""), ".spatial_ref_sys") {
				_, err = l.conn.CopyFrom(ctx, ahead.rows(), statement)
				l.early = statement
			} else {
				_, err = io.Copy(io.Discard, ahead.rows())
			}
		}
		if err != nil {
			return fmt.Errorf("look for the rows of spatial_ref_sys: %w", explain(err))
		}
	}
	skipped, err := spool.Reread()
	script.text = bufio.NewReaderSize(io.MultiReader(skipped, script.text), script.text.Size())
	return err
}
