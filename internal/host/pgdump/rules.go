package pgdump

import "regexp"

// name matches an identifier, quoted or not.
const name = `(?:"(?:[^"]|"")*"|(?:[\w$]|[^\x00-\x7f])+)`

const qualified = name + `(?:\.` + name + `)*`

func statementLike(pattern string) *regexp.Regexp {
	return regexp.MustCompile(`(?is)^(?:` + pattern + `)`)
}

// The kinds of statement that are never run, since the app has one role and one database.
var foreign = []struct {
	what string
	like *regexp.Regexp
}{
	{"owners", statementLike(`ALTER\s.*\sOWNER\s+TO\s+` + name + `\s*;$|(RE)?SET\s+SESSION\s+AUTHORIZATION\s`)},
	{"grants", statementLike(`GRANT\s|REVOKE\s|ALTER\s+DEFAULT\s+PRIVILEGES\s`)},
	{"roles", statementLike(`(CREATE|ALTER|DROP)\s+(ROLE|USER\s+` + name + `\s*;)|COMMENT\s+ON\s+ROLE\s`)},
	{"the database's name and locale", statementLike(`(CREATE|ALTER|DROP)\s+DATABASE\s|COMMENT\s+ON\s+DATABASE\s|UPDATE\s+pg_catalog\.pg_database\s`)},
	{"tablespaces", statementLike(`(CREATE|ALTER|DROP)\s+TABLESPACE\s|SET\s+default_tablespace\s*=\s*[^'\s]`)},
	{"subscriptions", statementLike(`(CREATE|ALTER|DROP)\s+SUBSCRIPTION\s`)},
}

var (
	copyIn   = statementLike(`COPY\s.*\sFROM\s+stdin\b[^"']*$`)
	copiesTo = statementLike(`COPY\s+(` + qualified + `)`)
	// A setting of the dumped database, or of a role in it, becomes the app's.
	databaseSetting = statementLike(`ALTER\s+(?:ROLE\s+(` + name + `)\s+IN\s+)?DATABASE\s+` + name + `\s+(SET\s+(` + qualified + `).*)`)
	connect         = statementLike(`\\c(?:onnect)?\s+(.*)`)
	// These guard psql's commands, none of which is run here, or tell it what the server is told too.
	psqlOnly      = statementLike(`\\(?:restrict|unrestrict|encoding|set\s+ON_ERROR_STOP)\b`)
	noSearchPath  = statementLike(`SELECT\s+pg_catalog\.set_config\('search_path',\s*'',`)
	setSearchPath = statementLike(`SET\s+"?search_path\b`)
	// fills puts something in the database.
	fills     = statementLike(`CREATE\s|COPY\s|INSERT\s`)
	addsRows  = statementLike(`COPY\s|INSERT\s`)
	refreshes = statementLike(`REFRESH\s+MATERIALIZED\s+VIEW\s+(?:CONCURRENTLY\s+)?(` + qualified + `)`)
	// computes runs on rows. An index or a constraint counts only if it names something of the app's, which has a schema.
	computes = statementLike(`COPY\s|INSERT\s|REFRESH\s|(?:CREATE\s+(?:UNIQUE\s+)?INDEX\s.*?\sUSING|ALTER\s+TABLE\s.*?\sADD\s+CONSTRAINT\s+` + name + `\s+(?:CHECK|EXCLUDE))\s.*` +
		`(?:\.` + name + `\(|OPERATOR\(|::` + name + `\.)`)
	createsOrAlters = statementLike(`CREATE\s|ALTER\s`)
	concurrently    = statementLike(`CREATE\s+(?:UNIQUE\s+)?INDEX\s+CONCURRENTLY\s`)
	// unspelledEquality looks = up by its bare name. pg_dump prints a natural join with USING,
	// and only the first operator of a comparison between rows, one of which may be a subquery's.
	unspelledEquality = regexp.MustCompile(`IS DISTINCT FROM |NULLIF\(|CASE \S|USING \(|ROW\(|\) (?:IN|[<=>]+|[<=>]+ (?:ANY|ALL)) \(+ ?(?:SELECT|WITH|VALUES)\b`)
	// A trigger can keep a row whose parent is deleted.
	addsForeignKey = statementLike(`ALTER\s+TABLE\s+(?:ONLY\s+)?(` + qualified + `)\s+(ADD\s+CONSTRAINT\s+` + name + `\s+FOREIGN\s+KEY\s.*);$`)

	// needless may fail unremarked. It removes or hollows out what --clean expects to find, makes what an empty
	// database has, lifts a timeout that this version lacks, or sets statistics that ANALYZE gathers again.
	needless = statementLike(`DROP\s|ALTER\s+(?:FOREIGN\s+)?TABLE\s+(?:IF\s+EXISTS\s+)?(?:ONLY\s+)?` + qualified + `\s+(?:ALTER\s+COLUMN\s+` + name + `\s+)?DROP\s` +
		`|CREATE\s+OR\s+REPLACE\s+VIEW\s+` + qualified + `\s+AS\nSELECT(?:\n +NULL::[^\n]*)*;$` +
		`|SELECT\s+pg_catalog\.lo_unlink\(|CREATE\s+SCHEMA\s+"?public"?\s*;|SET\s+\w+_timeout\s*=\s*0\s*;|SELECT\s+\*\s+FROM\s+pg_catalog\.pg_restore_\w+_stats\(`)
	// optional may fail, and is named if it does. It holds no data of its own, and often needs a superuser.
	// Whatever depends on it fails in its turn.
	optional = statementLike(`SET\s+default_\w+\s|COMMENT\s+ON\s|SECURITY\s+LABEL\s|(?:CREATE|ALTER)\s+(?:EXTENSION|EVENT\s+TRIGGER|PUBLICATION)\s` +
		`|CREATE\s+(?:OR\s+REPLACE\s+)?PROCEDURAL\s+LANGUAGE\s`)
	anything = statementLike(``)
)
