package pgdump

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

// Scope says whose a setting is. In a session, each overrides those before it.
type Scope int

// The scopes of ALTER DATABASE and ALTER ROLE.
const (
	OfDatabase Scope = iota
	OfRole
	OfRoleInDatabase
)

// Setting is one of the app's settings, as PostgreSQL stores it.
type Setting struct {
	Scope       Scope
	Name, Value string
}

// keptSetting has the statements that make a setting for this session, and for later ones.
type keptSetting struct {
	scope              Scope
	name, now, forGood string
}

// shapesValues matches the settings that change what an expression gives. Others, such as timeouts, would hinder the load.
var shapesValues = regexp.MustCompile(`(?i)^(timezone|timezone_abbreviations|(date|interval)style|extra_float_digits|bytea_output|xmlbinary` +
	`|lc_(monetary|numeric|time)|default_text_search_config|.*\..*)$`)

// Keep adds a setting, which later ones and those in the dump override.
func (l *Loader) Keep(s Setting) {
	set := fmt.Sprintf("SELECT pg_catalog.set_config(%s, %s, ", literal(s.Name), literal(s.Value))
	forGood := fmt.Sprintf("%strue); ALTER %s SET %s FROM CURRENT", set, l.owner(s.Scope), pgx.Identifier{s.Name}.Sanitize())
	l.settings = append(l.settings, keptSetting{s.Scope, s.Name, set + "false)", forGood})
}

// adoptSetting gives the app's database, or its role there, a SET clause of the dumped one.
func (l *Loader) adoptSetting(ctx context.Context, scope Scope, name, clause string) error {
	l.settings = append(l.settings, keptSetting{scope, strings.ReplaceAll(name, `"`, ""), clause, "ALTER " + l.owner(scope) + " " + clause})
	return cmp.Or(l.hold(clause+clause), l.become(ctx, defining))
}

func (l *Loader) owner(scope Scope) string {
	switch scope {
	case OfDatabase:
		return "DATABASE " + l.database
	case OfRole:
		return "ROLE " + l.user
	default:
		return "ROLE " + l.user + " IN DATABASE " + l.database
	}
}

func literal(text string) string {
	return "E'" + strings.NewReplacer(`\`, `\\`, `'`, `''`).Replace(text) + "'"
}

// A dump names things as an empty search path would find them: with another, a view might bind to the app's overload of
// a built-in function. But what computes values runs the app's functions, which count on the app's path and settings.
type mode bool

const defining, computing mode = false, true

// become prepares the session for statements of that mode.
func (l *Loader) become(ctx context.Context, next mode) error {
	if l.mode == next {
		return nil
	}
	l.mode = next
	var statements []string
	switch {
	case next == computing:
		statements = l.appsSession()
	case l.path == emptyPath:
		statements = []string{"SET search_path = ''"}
	}
	for _, statement := range statements {
		// A setting may name what the dump has yet to create. One that is refused at the end is named then.
		err := l.conn.Exec(ctx, statement).Close()
		if _, refused := verdict(err); err != nil && (!refused || l.inTransaction()) {
			return err
		}
	}
	return nil
}

// appsSession returns the statements that make this session compute as the app's will.
func (l *Loader) appsSession() (statements []string) {
	path := "RESET search_path"
	for _, s := range slices.SortedStableFunc(slices.Values(l.settings), func(a, b keptSetting) int { return cmp.Compare(a.scope, b.scope) }) {
		if strings.EqualFold(s.name, "search_path") {
			path = s.now
		} else if shapesValues.MatchString(s.name) {
			statements = append(statements, s.now)
		}
	}
	if l.path == ownPath {
		return statements
	}
	// A path that was set after the dump was made must not hide what the default one found.
	return append(statements, path, "SELECT pg_catalog.set_config('search_path', pg_catalog.concat_ws(', ', nullif(pg_catalog.current_setting('search_path'), ''), 'public'), false)")
}

// dumpsPath is what a dump has done with the search path.
type dumpsPath int

const (
	untouchedPath dumpsPath = iota
	emptyPath
	ownPath // as old versions of pg_dump set, whose names count on it throughout
)
