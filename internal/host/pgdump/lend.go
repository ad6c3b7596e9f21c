package pgdump

import (
	"cmp"
	"context"
)

// undefinedNames are the codes for a function, a table and a type that a search path has not found.
var undefinedNames = []string{"42883", "42P01", "42704"}

// functionsWithoutPath lists the app's functions that look names up by their caller's search path.
const functionsWithoutPath = `
SELECT p.oid::regprocedure FROM pg_proc p JOIN pg_language l ON l.oid = prolang
WHERE pg_get_userbyid(proowner) = current_user AND prokind = 'f' AND lanpltrusted AND prosqlbody IS NULL
	AND NOT EXISTS (SELECT FROM pg_options_to_table(proconfig) WHERE option_name = 'search_path')`

// lendPath returns the statements that give functions the session's search path, and that take it back.
func lendPath(functions []string) (lend, takeBack string) {
	for _, function := range functions {
		lend += "ALTER FUNCTION " + function + " SET search_path FROM CURRENT;"
		takeBack += "ALTER FUNCTION " + function + " RESET search_path;"
	}
	return lend, takeBack
}

// executeWithLentPath is for an index, which PostgreSQL builds under a fixed path from version 17 on. The app's inserts have filled it under the app's.
func (l *Loader) executeWithLentPath(ctx context.Context, statement string) error {
	rows, err := l.query(ctx, noPath+functionsWithoutPath, 1)
	if err != nil {
		return err
	}
	var functions []string
	for _, row := range rows {
		functions = append(functions, row[0])
		l.heldBytes -= len(row[0]) // each such index asks again
	}
	lend, takeBack := lendPath(functions)
	if err := l.conn.Exec(ctx, lend).Close(); err != nil {
		return err
	}
	err = l.executeWithEnoughMemory(ctx, statement)
	return cmp.Or(l.conn.Exec(ctx, takeBack).Close(), err)
}

// lengthenPath adds each schema that no other could be mistaken for: none has a function, relation or type of the same name.
const lengthenPath = `
WITH names (space, name) AS (SELECT pronamespace, proname FROM pg_catalog.pg_proc WHERE oid >= 16384
		UNION SELECT typnamespace, typname FROM pg_catalog.pg_type WHERE oid >= 16384 UNION SELECT relnamespace, relname FROM pg_catalog.pg_class WHERE relkind = 'S'),
	distinctive AS (SELECT space FROM (SELECT space, count(*) OVER (PARTITION BY name) AS spaces FROM names) counted GROUP BY space HAVING max(spaces) = 1)
SELECT pg_catalog.set_config('search_path', concat_ws(', ', nullif(current_setting('search_path'), ''), string_agg(space::regnamespace::text, ', ' ORDER BY space)), false)
FROM distinctive`

// executeOnLongerPath is for an index whose function counts on a path that only the app's sessions set.
func (l *Loader) executeOnLongerPath(ctx context.Context, statement string) error {
	before, err := l.query(ctx, "SHOW search_path", 1)
	if err != nil {
		return err
	} else if err = l.conn.Exec(ctx, lengthenPath).Close(); err == nil {
		err = l.executeWithLentPath(ctx, statement)
	}
	return cmp.Or(l.conn.Exec(ctx, "SELECT pg_catalog.set_config('search_path', "+literal(before[0][0])+", false)").Close(), err)
}
