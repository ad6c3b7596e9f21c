package host

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/known"
)

func TestAChildTableKeepsTheOrderOfItsColumns(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.mustRun(`psql "$DATABASE_URL" -c 'CREATE TABLE things (id int); CREATE TABLE books (pages int) INHERITS (things); ALTER TABLE things ADD price int;
		CREATE TABLE pens (colour text) INHERITS (things); INSERT INTO books VALUES (1, 300, 20)'`)
	var dump, notes bytes.Buffer
	_, err := s.DumpDatabase(s.context(), &dump, &notes)
	require.NoError(t, err)
	require.Contains(t, notes.String(), "inherited columns of public.books")
	require.NotContains(t, notes.String(), "pens")
	require.NoError(t, s.LoadBackup(s.context(), backupOf(&dump, 0, &notes)))
	row := s.mustRun(`psql "$DATABASE_URL" -Atc 'TABLE books'`)
	known.Bug(t, "restore-reorders-inherited-columns", func(t known.T) { assert.Equal(t, "1|300|20", row) })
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
