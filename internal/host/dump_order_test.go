package host

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAChildTableKeepsTheOrderOfItsColumns(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	sql := func(text string) string {
		return s.mustRun(`psql "$DATABASE_URL" -qAt -v ON_ERROR_STOP=1 <<'END'` + "\n" + text + "\nEND")
	}
	sql(`CREATE TABLE things (id int); CREATE TABLE books (pages int) INHERITS (things); ALTER TABLE things ADD price int;
		INSERT INTO books VALUES (1, 300, 20);

		CREATE SCHEMA "A.b"; CREATE TABLE dated (gone int, id int, made date DEFAULT '2020-01-01' CHECK (made > '2000-01-01'));
		CREATE UNLOGGED TABLE "A.b"."user's" (title varchar(9) COLLATE "C" NOT NULL, id int, size int GENERATED ALWAYS AS (length(title)) STORED, number serial)
			INHERITS (books, dated) WITH (fillfactor = 70);
		ALTER TABLE dated DROP gone, ADD note text, ADD next int GENERATED ALWAYS AS (id + 1) STORED, ALTER note SET STORAGE EXTERNAL;
		ALTER TABLE things ADD weight numeric(4, 1) NOT NULL DEFAULT 1; CREATE TABLE last () INHERITS ("A.b"."user's");
		INSERT INTO last (id, title) VALUES (2, 'abc'); CREATE VIEW titles AS TABLE "A.b"."user's";
		CREATE TABLE pens (colour text) INHERITS (things); CREATE TABLE shelves (first books); INSERT INTO shelves SELECT books FROM books`)
	const describe = `TABLE titles; TABLE shelves; TABLE last;
		SELECT attrelid::regclass, attname, format_type(atttypid, atttypmod), attcollation, attislocal, attinhcount, attnotnull, attstorage, attgenerated, pg_get_expr(adbin, adrelid)
		FROM pg_attribute JOIN pg_class c ON c.oid = attrelid LEFT JOIN pg_attrdef ON (attrelid, attnum) = (adrelid, adnum)
		WHERE relowner = 'app'::regrole AND relkind = 'r' AND attnum > 0 AND NOT attisdropped ORDER BY relname, attnum;
		SELECT inhrelid::regclass::text, inhparent::regclass FROM pg_inherits ORDER BY 1, inhseqno`
	before := sql(describe)

	var dump, notes bytes.Buffer
	about, err := s.DumpDatabase(s.context(), &dump, &notes)
	require.NoError(t, err)
	require.NotContains(t, about.ColumnOrders, "public.pens")
	source := backupOf(&dump, 0, &notes)
	source.ColumnOrders = about.ColumnOrders
	require.NoError(t, s.LoadBackup(s.context(), source))
	assert.NotContains(t, notes.String(), "inherited")
	assert.Equal(t, "1|300|20|1.0", sql("SELECT * FROM ONLY books"))
	assert.Equal(t, before, sql(describe))
}

func TestARestoreNamesWhatAnotherVersionComputesAgain(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	dump := s.mustRun(`psql "$DATABASE_URL" -qc 'CREATE TABLE pages (title text, slug text GENERATED ALWAYS AS (lower(title)) STORED)' && pg_dump "$DATABASE_URL"`)
	for _, version := range []string{"version ", "version 9"} {
		var notes bytes.Buffer
		from := strings.Replace(dump, "from database version ", "from database "+version, 1)
		require.NoError(t, s.LoadBackup(s.context(), backupOf(strings.NewReader(from+"\n"), 0, &notes)))
		require.Equal(t, from != dump, strings.Contains(notes.String(), "computed public.pages.slug again"), notes.String())
	}
}
