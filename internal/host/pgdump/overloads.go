package pgdump

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Some definitions are made under the app's search path: those that run its functions, and those that compare
// with an = that SQL does not spell, and so cannot give a schema. There a name that the dump leaves bare,
// and so means as a built-in, may find the app's overload instead.

// usedByTransaction is the app's functions and operators on which this transaction has made something depend.
const usedByTransaction = `
WITH uses AS (SELECT * FROM pg_depend WHERE xmin = pg_current_xact_id()::xid AND refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass)),
	functions AS (SELECT oid, proname FROM pg_proc JOIN uses ON (tableoid, oid) = (refclassid, refobjid)),
	operators AS (SELECT oprcode, oprname FROM pg_operator JOIN uses ON (tableoid, oid) = (refclassid, refobjid))`

// usedOverloads lists those that share a built-in's name, as they read behind a schema, and how often the new definitions spell that.
const usedOverloads = usedByTransaction + `,
overloads (spelling) AS (
	SELECT '.' || proname || '(' FROM functions JOIN pg_proc USING (proname) WHERE pronamespace = 'pg_catalog'::regnamespace
	UNION SELECT '.' || oprname || ')' FROM operators JOIN pg_operator USING (oprname) WHERE oprnamespace = 'pg_catalog'::regnamespace),
printed (definition) AS (
	SELECT CASE classid::regclass::text
		WHEN 'pg_attrdef' THEN (SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum)
			WHERE oid = objid AND attinhcount = 0)
		WHEN 'pg_class' THEN concat(pg_get_indexdef(objid), pg_get_partkeydef(objid))
		WHEN 'pg_constraint' THEN (SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE oid = objid AND conislocal)
		WHEN 'pg_policy' THEN (SELECT concat(pg_get_expr(polqual, polrelid), pg_get_expr(polwithcheck, polrelid)) FROM pg_policy WHERE oid = objid)
		WHEN 'pg_proc' THEN (SELECT pg_get_functiondef(oid) FROM pg_proc WHERE oid = objid AND prokind <> 'a')
		WHEN 'pg_rewrite' THEN pg_get_ruledef(objid)
		WHEN 'pg_trigger' THEN (SELECT pg_get_triggerdef(oid) FROM pg_trigger WHERE oid = objid AND tgparentid = 0)
		WHEN 'pg_type' THEN (SELECT pg_get_expr(typdefaultbin, 0) FROM pg_type WHERE oid = objid)
	END FROM (SELECT DISTINCT classid, objid FROM uses) made)
SELECT spelling, coalesce(sum(cardinality(string_to_array(' ' || replace(definition, '"', ''), spelling)) - 1), 0) FROM overloads, printed GROUP BY 1`

// usedWithoutPath lists the functions among them, or behind them, that go by their caller's search path.
const usedWithoutPath = usedByTransaction + `
SELECT p.oid::regprocedure FROM pg_proc p JOIN pg_language l ON l.oid = prolang
WHERE p.oid IN (SELECT oid FROM functions UNION SELECT oprcode FROM operators) AND pg_get_userbyid(proowner) = current_user AND prokind = 'f'
	AND lanpltrusted AND NOT EXISTS (SELECT FROM pg_options_to_table(proconfig) WHERE option_name = 'search_path')`

const (
	noPath = "SET LOCAL search_path = '';"
	// builtInsFirst keeps bare names of types and collations right, if the app has put pg_catalog late in its path.
	builtInsFirst = "SELECT pg_catalog.set_config('search_path', pg_catalog.concat_ws(', ', 'pg_catalog', nullif(pg_catalog.current_setting('search_path'), '')), true);"
)

var comparisons = []string{".=)", ".<>)", ".<)", ".<=)", ".>)", ".>=)"}

// mayMeanAppsEquality reports whether a definition has an = that is not spelled, while the app has one of its own, as citext brings.
func (l *Loader) mayMeanAppsEquality(ctx context.Context, statement string) (bool, error) {
	if !defines(statement) || !unspelledEquality.MatchString(statement) {
		return false, nil
	}
	found, err := l.query(ctx, "SELECT 1 FROM pg_catalog.pg_operator WHERE oprname = '=' AND oid >= 16384 LIMIT 1", 1)
	return len(found) > 0, err
}

func defines(statement string) bool {
	return createsOrAlters.MatchString(statement) && !concurrently.MatchString(statement)
}

// execute runs a statement so that its names mean what they did in the dumped database.
func (l *Loader) execute(ctx context.Context, statement string) error {
	if l.mode == computing && l.path == emptyPath && !l.inTransaction() && defines(statement) {
		return l.defineOnAppsPath(ctx, statement)
	}
	return l.conn.Exec(ctx, statement).Close()
}

// defineOnAppsPath keeps a definition only if no overload has taken a built-in's place in it. Otherwise it
// makes it again under the empty path, and gives the functions in it the app's for that long.
func (l *Loader) defineOnAppsPath(ctx context.Context, statement string) error {
	if err := cmp.Or(l.noteUsualPath(ctx, statement), l.refuseDoubtful(ctx, statement)); err != nil {
		return err
	}
	trial, err := l.defineIfRight(ctx, statement)
	if err == nil && trial.isRight() {
		return nil
	}
	if _, refused := verdict(err); (err == nil || refused) && l.checksComparisons(statement) {
		if made, err := l.defineOnOtherPath(ctx, statement); made || err != nil {
			return err
		}
	}
	if err != nil {
		return err
	} else if trial.misbound != "" {
		return fmt.Errorf("%s would compare with another operator than it does now: write its USING, IS DISTINCT FROM, NULLIF, CASE or comparison of rows with plain operators", trial.misbound)
	}
	err = errors.New("only there does it find the = that it compares with")
	if !trial.usesEquality || !unspelledEquality.MatchString(statement) {
		lend, takeBack := lendPath(trial.functions)
		err = l.conn.Exec(ctx, lend+noPath+statement+"\n;"+takeBack).Close()
		if _, refused := verdict(err); !refused {
			return err
		}
	}
	return fmt.Errorf("it uses the built-in %s, which the app has overloaded, and needs the app's search path, so rename the overload: %w", trial.mistaken, err)
}

// binding is what a definition has found on the app's path.
type binding struct {
	mistaken     string // an overload that it uses more often than it names it
	misbound     string // what compares otherwise than in the dumped database
	usesEquality bool
	functions    []string // of usedWithoutPath
}

func (b binding) isRight() bool { return b.mistaken == "" && b.misbound == "" }

func (l *Loader) defineIfRight(ctx context.Context, statement string) (binding, error) {
	b, err := l.defineInTransaction(ctx, statement)
	end := "ROLLBACK"
	if err == nil && b.isRight() {
		end = "COMMIT"
	}
	return b, cmp.Or(err, l.conn.Exec(ctx, end).Close())
}

func (l *Loader) defineInTransaction(ctx context.Context, statement string) (b binding, _ error) {
	begin := "BEGIN;"
	if path, ok := l.pathFor(statement); ok {
		begin += localPath(path)
	}
	if !computes.MatchString(statement) {
		begin += builtInsFirst
	}
	if err := l.conn.Exec(ctx, begin+statement).Close(); err != nil {
		return b, err
	}
	overloads, err := l.query(ctx, noPath+"SET LOCAL jit = off;"+usedOverloads, 2)
	for _, row := range overloads {
		spelling := row[0]
		if uses, _ := strconv.Atoi(row[1]); uses > strings.Count(strings.ReplaceAll(statement, `"`, ""), spelling) {
			b.mistaken = strings.Trim(spelling, ".()")
		}
		b.usesEquality = b.usesEquality || slices.Contains(comparisons, spelling)
	}
	if err == nil && l.checksComparisons(statement) {
		b.misbound, err = l.misbound(ctx)
	}
	if err != nil || b.mistaken == "" {
		return b, err
	}
	functions, err := l.query(ctx, usedWithoutPath, 1)
	b.functions = slices.Concat(functions...)
	return b, err
}
