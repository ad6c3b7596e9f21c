package host

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
)

// Each of these gives a sequence a new file, and draws from it in the same transaction.
const newSequenceFiles = `
	CREATE SEQUENCE settled; SELECT nextval('settled'); CHECKPOINT;
	CREATE TABLE widened (id serial); CREATE TABLE emptied (id serial); CREATE TABLE numbered (n int); INSERT INTO numbered VALUES (0);
	BEGIN; CREATE TABLE seeded (id serial); INSERT INTO seeded DEFAULT VALUES; COMMIT;
	BEGIN; ALTER SEQUENCE widened_id_seq AS bigint; INSERT INTO widened DEFAULT VALUES; COMMIT;
	BEGIN; TRUNCATE emptied RESTART IDENTITY; INSERT INTO emptied DEFAULT VALUES; COMMIT;
	ALTER TABLE numbered ADD id bigint GENERATED ALWAYS AS IDENTITY;
	BEGIN; CREATE SEQUENCE "un%owned" INCREMENT -7 CACHE 3; CREATE TABLE falling (id int DEFAULT nextval('"un%owned"')); INSERT INTO falling DEFAULT VALUES; COMMIT;
	BEGIN; CREATE SEQUENCE short MAXVALUE 5; SELECT nextval('short'); COMMIT;
	CREATE SEQUENCE unused;`

func TestARecoveryHandsOutNoNumberTwice(t *testing.T) {
	t.Parallel()
	for name, settings := range map[string]string{"today's server": "", "one that ran with a minimal WAL": "wal_level = minimal\n"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := puppetStack(t, Options{})
			file := s.volume[app.DB] + "/pg/postgresql.auto.conf"
			usual, err := os.ReadFile(file)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(file, append(usual, settings...), 0o600))
			psql := func(script string) string {
				return s.mustRun("psql \"$DATABASE_URL\" -qAt -v ON_ERROR_STOP=1 <<'SQL'\n" + script + "\nSQL")
			}
			const tables = `FROM unnest('{seeded,widened,emptied,numbered,falling}'::text[]) t`
			const insertTen = `SELECT format('INSERT INTO %I DEFAULT VALUES', t) ` + tables + `, generate_series(1, 10) \gexec`
			psql(newSequenceFiles + insertTen + "\n" + `DO $$ BEGIN FOR n IN 1..1000 LOOP EXECUTE 'CREATE SEQUENCE newer' || n; END LOOP; END $$`)
			require.Equal(t, settings != "", psql("SHOW wal_level") == "minimal")
			require.NoError(t, os.WriteFile(file, usual, 0o600))

			s.restart()
			psql(insertTen)
			require.Equal(t, "21\n21\n21\n21\n21", psql(`SELECT format('SELECT count(DISTINCT id) FROM %I', t) `+tables+` \gexec`))
			require.Equal(t, "1|2|replica", psql("SELECT nextval('unused'), nextval('settled'), current_setting('wal_level')"))
		})
	}
}
