package pgdump

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"tidewell/internal/app"
)

// A dump does not say which operator an unspelled comparison had found, and the app's search path is only a guess at it.
// So a backup's trial is told what the dumped database has. Where the guess is wrong it looks for
// a path that gives the same, and that travels with the backup.

// parseTrees lists every definition. Of one that is inherited, own is false.
const parseTrees = `
WITH trees (made, own, name, tree) AS (
	SELECT xmin, true, format('rule %I on %s', rulename, ev_class::regclass), concat(ev_qual, ev_action) FROM pg_rewrite WHERE oid >= 16384
	UNION ALL SELECT xmin, conislocal, format('constraint %I on %s', conname, coalesce(nullif(conrelid, 0)::regclass::text, contypid::regtype::text)), conbin::text
		FROM pg_constraint WHERE oid >= 16384
	UNION ALL SELECT d.xmin, attinhcount = 0 OR NOT d.xmin = (SELECT t.xmin FROM pg_class c JOIN pg_type t ON t.oid = reltype WHERE c.oid = adrelid),
		format('column %I of %s', attname, adrelid::regclass), adbin::text FROM pg_attrdef d JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum)
	UNION ALL SELECT xmin, true, 'index ' || indexrelid::regclass, concat(indexprs, indpred) FROM pg_index WHERE indexrelid >= 16384
	UNION ALL SELECT xmin, true, 'the partition key of ' || partrelid::regclass, partexprs::text FROM pg_partitioned_table
	UNION ALL SELECT xmin, true, format('policy %I on %s', polname, polrelid::regclass), concat(polqual, polwithcheck) FROM pg_policy
	UNION ALL SELECT xmin, tgparentid = 0, format('trigger %I on %s', tgname, tgrelid::regclass), tgqual::text FROM pg_trigger
	UNION ALL SELECT xmin, true, 'function ' || oid::regprocedure, concat(proargdefaults, prosqlbody) FROM pg_proc WHERE oid >= 16384
	UNION ALL SELECT xmin, true, 'domain ' || oid::regtype, typdefaultbin::text FROM pg_type WHERE oid >= 16384
	UNION ALL SELECT xmin, true, format('statistics %s.%I', stxnamespace::regnamespace, stxname), stxexprs::text FROM pg_statistic_ext),`

// comparisonsOfChosen lists, for each chosen definition with an operator, those of the app's that it compares with.
const comparisonsOfChosen = `
operators AS (SELECT oid FROM pg_operator WHERE oid >= 16384 AND oprname IN ('=', '<>', '<', '<=', '>', '>=')),
comparisons AS (SELECT name, (
		SELECT string_agg(oid::regoperator::text, ' ' ORDER BY oid::regoperator::text COLLATE "C")
		FROM regexp_matches(tree COLLATE "C", ':opnos? (?:[(]o )?([0-9 ]*[0-9])', 'g') found, unnest(string_to_array(found[1], ' ')::oid[]) used (oid)
		WHERE oid IN (TABLE operators)) AS operators
	FROM chosen WHERE strpos(tree COLLATE "C", ':opno') > 0 AND EXISTS (TABLE operators))`

// ListComparisons is the query whose answer, as JSON, is for Expect. It needs a search path without the app's schemas.
const ListComparisons = parseTrees + `chosen AS (TABLE trees),` + comparisonsOfChosen +
	`SELECT coalesce(jsonb_object_agg(name, operators), '{}') FROM comparisons WHERE operators IS NOT NULL`

const (
	// Without OFFSET 0 the planner unpacks every tree before it looks at who made it.
	comparisonsOfTransaction = parseTrees + `chosen AS (SELECT name, tree FROM trees WHERE own AND made = pg_current_xact_id()::xid OFFSET 0),` +
		comparisonsOfChosen + `TABLE comparisons`
	// otherPaths are the empty one, the app's with every schema that has an =, and each of those alone.
	otherPaths = `WITH schemas (name) AS (SELECT DISTINCT oprnamespace::regnamespace::text FROM pg_catalog.pg_operator WHERE oid >= 16384 AND oprname = '=')
		SELECT path FROM (SELECT 1, '' UNION ALL SELECT 2, concat_ws(', ', current_setting('search_path'), string_agg(name, ', ' ORDER BY name)) FROM schemas
			UNION ALL SELECT 3, name FROM schemas) paths (turn, path) ORDER BY turn, path`
)

// UsePaths gives the search paths that a trial of this dump has found.
func (l *Loader) UsePaths(paths map[string]string) { l.paths = paths }

// Expect makes the load a trial: it fails unless its definitions compare as the dumped ones did. It adds to found what UsePaths will need.
func (l *Loader) Expect(comparisons, found map[string]string) {
	l.expected, l.paths = comparisons, found
}

func (l *Loader) checksComparisons(statement string) bool {
	return l.expected != nil && unspelledEquality.MatchString(statement)
}

// pathKey names a statement in stored backups, so it must not change.
func pathKey(statement string) string {
	digest := sha256.Sum256([]byte(strings.TrimPrefix(statement, verbatimConstants)))
	return fmt.Sprintf("%x", digest[:8])
}

func (l *Loader) pathFor(statement string) (path string, ok bool) {
	if path, ok = l.paths[pathKey(statement)]; !ok && unspelledEquality.MatchString(statement) {
		if path, ok = l.paths[app.UsualSearchPath]; !ok {
			path, ok = l.paths[app.GivenSearchPath]
		}
	}
	return path, ok
}

func (l *Loader) noteUsualPath(ctx context.Context, statement string) error {
	if _, noted := l.paths[app.UsualSearchPath]; noted || !l.checksComparisons(statement) {
		return nil
	}
	shown, err := l.query(ctx, "SHOW search_path", 1)
	if err == nil {
		l.paths[app.UsualSearchPath] = shown[0][0]
	}
	return err
}

// misbound names something that the open transaction has made, and that compares otherwise than was expected.
func (l *Loader) misbound(ctx context.Context) (string, error) {
	made, err := l.query(ctx, comparisonsOfTransaction, 2)
	for _, row := range made {
		if name, operators := row[0], row[1]; operators != l.expected[name] {
			return name, err
		}
	}
	return "", err
}

// defineOnOtherPath reports whether one of otherPaths has given a definition its operators.
func (l *Loader) defineOnOtherPath(ctx context.Context, statement string) (bool, error) {
	paths, err := l.query(ctx, otherPaths, 1)
	key := pathKey(statement)
	for _, path := range slices.Concat(paths...) {
		l.paths[key] = path
		trial, err := l.defineIfRight(ctx, statement)
		if err == nil && trial.isRight() {
			return true, nil
		}
		delete(l.paths, key)
		if _, refused := verdict(err); err != nil && !refused {
			return false, err
		}
	}
	return false, err
}
