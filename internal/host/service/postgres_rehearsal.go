package service

import (
	"net"

	"github.com/jackc/pgx/v5/pgproto3"
)

// rehearsal reads those pages of the catalog that an app's first queries are likely to need: the functions, the usual operators,
// and the descriptions of its own tables, from object 16384 on. It reads none of those tables, and runs none of the app's functions.
const rehearsal = `SET search_path = pg_catalog; SET enable_seqscan = off; SET enable_bitmapscan = off; SET lock_timeout = '100ms';
	SELECT count(*) FROM pg_class c JOIN pg_attribute a ON a.attrelid = c.oid WHERE c.relname = 'pg_am' AND a.attnum > 0;
	SELECT relpages::int8 + 1, now() FROM pg_class WHERE oid = 1259 AND (relpages = '1' OR relpages::int8 = '1' OR relname::text = 'a' OR relname::varchar = 'a') ORDER BY 1 LIMIT 1;
	SELECT max((SELECT relpages FROM pg_class n WHERE n.relname = c.relname AND n.relnamespace = c.relnamespace)) FROM (SELECT * FROM pg_class WHERE oid >= 16384 LIMIT 400) c;
	SELECT max(n) FROM (SELECT atttypmod FROM pg_attribute WHERE attrelid >= 16384 ORDER BY attrelid, attnum LIMIT 4000) a(n);
	SELECT max(n) FROM (SELECT indnatts FROM pg_index WHERE indrelid >= 16384 LIMIT 400) a(n);
	SELECT max(n) FROM (SELECT indnatts FROM pg_index WHERE indexrelid >= 16384 LIMIT 400) a(n);
	SELECT max(n) FROM (SELECT adnum FROM pg_attrdef WHERE adrelid >= 16384 ORDER BY adrelid LIMIT 400) a(n);
	SELECT max(n) FROM (SELECT coninhcount FROM pg_constraint WHERE conrelid >= 16384 LIMIT 400) a(n);
	SELECT max(n) FROM (SELECT seqcache FROM pg_sequence WHERE seqrelid >= 16384 LIMIT 400) a(n);
	SELECT max(null_frac) FROM (SELECT relname FROM pg_class WHERE oid >= 16384 AND relkind = 'r' LIMIT 100) c, LATERAL (SELECT null_frac FROM pg_stats WHERE tablename = relname LIMIT 40) s;
	SELECT max(n) FROM (SELECT pronargs FROM pg_proc WHERE oid < 16384 ORDER BY oid) a(n);
	SELECT max(n) FROM (SELECT pronargs FROM pg_proc ORDER BY proname LIMIT 4000) a(n)`

// rehearsePostgres has a new backend plan and run some queries.
func rehearsePostgres(conn net.Conn) (farewell []byte, err error) {
	refusal, err := logIn(conn, appLogin)
	if err == nil && refusal == nil {
		_, err = exchange(conn, &pgproto3.Query{String: rehearsal})
	}
	return []byte(postgresFarewell), err
}
