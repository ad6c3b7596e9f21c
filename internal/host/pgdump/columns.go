package pgdump

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"strings"
)

// CREATE TABLE ... INHERITS puts the parents' columns first, though a parent may have gained one after the child's own.
// So such a table is made once more, with a first parent that has all of its columns in their order, and that it then leaves.

// ListColumnOrders is the query whose answer, as JSON, is for UseColumnOrders. For each table that a dump would
// reorder, it gives the place that each column would get. It needs a search path without the app's schemas.
const ListColumnOrders = `
WITH columns AS (
	SELECT attrelid, attnum, (SELECT min(inhseqno * 10000 + p.attnum) FROM pg_inherits JOIN pg_attribute p ON p.attrelid = inhparent
		WHERE inhrelid = a.attrelid AND p.attname = a.attname) AS inherited
	FROM pg_attribute a JOIN pg_class c ON c.oid = attrelid
	WHERE c.oid IN (SELECT inhrelid FROM pg_inherits) AND relkind = 'r' AND NOT relispartition AND relpersistence <> 't' AND attnum > 0 AND NOT attisdropped),
placed AS (SELECT attrelid, attnum, row_number() OVER (PARTITION BY attrelid ORDER BY inherited, attnum) AS place FROM columns),
orders AS (SELECT attrelid::regclass::text AS name, string_agg(place::text, ' ' ORDER BY attnum) AS places FROM placed
	GROUP BY attrelid HAVING array_agg(place ORDER BY attnum) <> array_agg(place ORDER BY place))
SELECT coalesce(jsonb_object_agg(name, places), '{}') FROM orders`

// firstParent is in the names of statements in stored backups, so it must not change.
const firstParent = "tidewell_column_order"

// describeFirstParent takes its name, the child and the places. A child's column must agree with a parent's in all that this spells.
// Before version 16, one that the child generates must be plain in the parent.
const describeFirstParent = `
SELECT format('CREATE TABLE %%s (%%s);', %[1]s, string_agg(concat_ws(' ', quote_ident(attname), format_type(atttypid, atttypmod),
		'COLLATE ' || nullif(attcollation, 0)::regcollation,
		CASE WHEN attgenerated <> '' AND (attinhcount > 0 OR current_setting('server_version_num')::int >= 160000)
			THEN format('GENERATED ALWAYS AS (%%s) %%s', pg_get_expr(adbin, adrelid), CASE attgenerated WHEN 's' THEN 'STORED' ELSE 'VIRTUAL' END) END), ', ' ORDER BY turn))
	|| string_agg(format('ALTER TABLE %%s ALTER %%I SET STORAGE %%s;', %[1]s, attname,
		CASE attstorage WHEN 'p' THEN 'PLAIN' WHEN 'e' THEN 'EXTERNAL' WHEN 'm' THEN 'MAIN' ELSE 'EXTENDED' END), '')
FROM unnest(string_to_array(%[3]s, ' ')::int[]) WITH ORDINALITY places (place, turn)
	JOIN pg_attribute ON (attrelid, attnum) = (%[2]s::regclass, place) LEFT JOIN pg_attrdef ON (attrelid, attnum) = (adrelid, adnum)
HAVING count(*) = (SELECT relnatts FROM pg_class WHERE oid = %[2]s::regclass) AND count(*) = max(turn)`

var (
	createsHeir = statementLike(`(CREATE\s+(?:UNLOGGED\s+)?TABLE\s+((` + name + `)\.` + name + `)\s.*\nINHERITS \()(.*)`)
	oneName     = regexp.MustCompile(name)
)

// UseColumnOrders gives the answer of ListColumnOrders in the dumped database.
func (l *Loader) UseColumnOrders(orders map[string]string) {
	l.columnOrders = map[string]string{}
	for table, places := range orders {
		l.columnOrders[allQuoted(table)] = places
	}
}

// allQuoted evens out that each version quotes its own keywords.
func allQuoted(table string) string {
	return oneName.ReplaceAllStringFunc(table, func(part string) string {
		if strings.HasPrefix(part, `"`) {
			return part
		}
		return `"` + part + `"`
	})
}

// keepColumnOrder follows each statement that has run.
func (l *Loader) keepColumnOrder(ctx context.Context, statement string) error {
	if len(l.columnOrders) == 0 || l.inTransaction() {
		return nil
	}
	match := createsHeir.FindStringSubmatch(statement)
	if match == nil || l.columnOrders[allQuoted(match[2])] == "" {
		return nil
	}
	table, parent := match[2], match[3]+"."+firstParent
	described, err := l.query(ctx, noPath+fmt.Sprintf(describeFirstParent, literal(parent), literal(table), literal(l.columnOrders[allQuoted(table)])), 1)
	if len(described) == 0 {
		return cmp.Or(err, fmt.Errorf("the backup's order of columns does not fit %s", table))
	}
	l.heldBytes -= len(described[0][0])
	if err = l.conn.Exec(ctx, noPath+described[0][0]+"DROP TABLE "+table).Close(); err == nil {
		if err = l.try(ctx, match[1]+parent+", "+match[4], optional); err == nil {
			return l.conn.Exec(ctx, "ALTER TABLE "+table+" NO INHERIT "+parent+"; DROP TABLE "+parent).Close()
		} else if err := cmp.Or(l.conn.Exec(ctx, "DROP TABLE "+parent).Close(), l.try(ctx, statement, optional)); err != nil {
			return err
		}
	}
	if _, refused := verdict(err); !refused {
		return err
	}
	fmt.Fprintf(l.notes, "The inherited columns of %s come first now, so name the columns in each INSERT and SELECT: %v\n", table, err)
	return nil
}
