package pgdump

import (
	"context"
	"fmt"
	"slices"
)

// A function that catches errors hides that it has read a materialized view which was not filled yet. So the views that may
// have called one are filled again once all have rows. Their locks and scans then show what they read, and so what must follow what.

const (
	lockedRelations = `SELECT relation FROM pg_catalog.pg_locks WHERE pid = pg_catalog.pg_backend_pid()`

	// A caught error frees the locks of its block, but its scans stay counted. The counts may include earlier transactions.
	scanCounts = `(SELECT c.oid, pg_catalog.concat(part, ':', scans) FROM pg_catalog.pg_class c LEFT JOIN pg_catalog.pg_index ON indrelid = c.oid,
		pg_catalog.unnest(ARRAY[c.oid, indexrelid]) part, pg_catalog.pg_stat_get_xact_numscans(part) scans WHERE relkind = 'm' AND scans > 0) counts (relation, mark)`
	noteScans       = `SELECT pg_catalog.set_config('tidewell.scans', ARRAY(SELECT mark FROM ` + scanCounts + `)::pg_catalog.text, true) IS NULL;`
	lockedOrScanned = lockedRelations + ` UNION SELECT relation FROM ` + scanCounts +
		` WHERE mark NOT IN (SELECT pg_catalog.unnest(pg_catalog.current_setting('tidewell.scans')::pg_catalog.text[]))`
)

// usedViews lists the filled views that this transaction has used, whether each is the one that is named, and whether an error may have been hidden.
const usedViews = `
WITH used AS (%s)
SELECT relnamespace::regnamespace || '.' || pg_catalog.quote_ident(relname), oid = pg_catalog.to_regclass(%s),
	EXISTS (SELECT FROM pg_catalog.pg_rewrite r JOIN pg_catalog.pg_depend ON (classid, objid) = (r.tableoid, r.oid)
		WHERE ev_class IN (TABLE used) AND refclassid IN ('pg_catalog.pg_proc'::regclass, 'pg_catalog.pg_operator'::regclass))
	AND EXISTS (SELECT FROM pg_catalog.pg_proc WHERE pg_catalog.pg_get_userbyid(proowner) = current_user AND prosrc ~* E'\\mexception(\\s|--[^\\n]*|/\\*.*\\*/)+when\\M')
FROM pg_catalog.pg_class WHERE oid IN (TABLE used) AND relkind = 'm' AND relispopulated`

type filledView struct {
	name    string
	read    []string
	doubted bool
}

// fill runs a REFRESH behind a prefix, and moves its view to the end of l.views.
func (l *Loader) fill(ctx context.Context, prefix, statement string, first bool) error {
	used := lockedRelations
	if !first {
		prefix, used = prefix+noteScans, lockedOrScanned
	}
	rows, err := l.query(ctx, prefix+statement+fmt.Sprintf(usedViews, used, literal(refreshes.FindStringSubmatch(statement)[1])), 3)
	var view filledView
	for _, row := range rows {
		if row[1] == "t" {
			view.name, view.doubted = row[0], first && row[2] == "t"
		} else {
			view.read = append(view.read, row[0])
		}
	}
	if err == nil && view.name != "" {
		l.forgetView(view.name)
		l.views = append(l.views, view)
	}
	return err
}

func (l *Loader) forgetView(name string) {
	l.views = slices.DeleteFunc(l.views, func(v filledView) bool { return v.name == name })
}

// isStale reports whether a view is in doubt, or has read one that has been filled since.
func (l *Loader) isStale(name string) bool {
	at := slices.IndexFunc(l.views, func(v filledView) bool { return v.name == name })
	return l.views[at].doubted || slices.ContainsFunc(l.views[at:], func(later filledView) bool { return slices.Contains(l.views[at].read, later.name) })
}

// refillStale takes a round for each view that was ever stale, and one more at most, since views may read each other.
func (l *Loader) refillStale(ctx context.Context) error {
	refilled := map[string]bool{}
	for round := 0; round <= len(refilled); round++ {
		settled := true
		for _, view := range slices.Clone(l.views) {
			if l.isStale(view.name) {
				settled, refilled[view.name] = false, true
				if err := l.refill(ctx, view.name); err != nil {
					return fmt.Errorf("fill %s again: %w", view.name, explain(err))
				}
			}
		}
		if settled {
			break
		}
	}
	return nil
}

func (l *Loader) refill(ctx context.Context, name string) error {
	if err := l.become(ctx, computing); err != nil {
		return err
	}
	statement := "REFRESH MATERIALIZED VIEW " + name
	err := l.fill(ctx, underPolicies, statement+";", false) // the refusal of row security may have been hidden too
	if refusal, refused := verdict(err); refused {
		fmt.Fprintf(l.notes, "Skipped %s: %s\n", excerpt(statement), refusal.Message)
		l.forgetView(name)
		return l.conn.Exec(ctx, statement+" WITH NO DATA").Close()
	}
	return err
}
