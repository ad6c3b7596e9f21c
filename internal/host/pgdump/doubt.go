package pgdump

import (
	"cmp"
	"context"
	"fmt"
	"slices"
)

// widerPath is the session's with each other schema that has an =. It has no row if there is none.
const widerPath = `SELECT concat_ws(', ', nullif(current_setting('search_path'), ''), string_agg(quote_ident(nspname), ', ' ORDER BY nspname))
	FROM pg_catalog.pg_namespace WHERE nspname <> ALL (current_schemas(true))
		AND oid IN (SELECT oprnamespace FROM pg_catalog.pg_operator WHERE oprname = '=') HAVING count(*) > 0`

// refuseDoubtful refuses a definition that an = from beyond the app's path would change, unless a trial or the backup says which it had.
func (l *Loader) refuseDoubtful(ctx context.Context, statement string) error {
	if _, told := l.pathFor(statement); told || l.expected != nil || !unspelledEquality.MatchString(statement) {
		return nil
	}
	wider, err := l.query(ctx, widerPath, 1)
	if len(wider) == 0 {
		return err
	}
	path := wider[0][0]
	wide, err := l.wouldCompare(ctx, localPath(path)+statement)
	if err != nil {
		return err
	}
	usual, err := l.wouldCompare(ctx, statement)
	for _, row := range usual {
		if slices.ContainsFunc(wide, func(other []string) bool { return other[0] == row[0] && other[1] != row[1] }) {
			return fmt.Errorf("the dump does not say whether %s compares with an = from beyond the app's search path. "+
				"If it does, as is usual with citext, run `ALTER DATABASE %s SET search_path = %s` and restore again. "+
				"If not, restore the backup's whole folder, or write the comparison with a plain =, as in JOIN ... ON", row[0], l.database, path)
		}
	}
	return err
}

// wouldCompare lists what a definition would make, with its operators. One that is refused makes nothing.
func (l *Loader) wouldCompare(ctx context.Context, statement string) (made [][]string, _ error) {
	err := l.conn.Exec(ctx, "BEGIN;"+statement).Close()
	if err == nil {
		made, err = l.query(ctx, noPath+comparisonsOfTransaction, 2)
	} else if _, refused := verdict(err); refused {
		err = nil
	}
	return made, cmp.Or(err, l.conn.Exec(ctx, "ROLLBACK").Close())
}

func localPath(path string) string {
	return "SELECT pg_catalog.set_config('search_path', " + literal(path) + ", true);"
}
