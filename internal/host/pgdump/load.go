package pgdump

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
)

// Loader runs SQL on one connection.
type Loader struct {
	conn           *pgconn.PgConn
	user, database string
	notes          io.Writer
	onlyChanges    bool

	settings       []keptSetting // made for good last, since they may name what the dump creates
	mode           mode
	path           dumpsPath
	paths          map[string]string // by pathKey or app.UsualSearchPath
	expected       map[string]string // of ListComparisons, in a trial
	columnOrders   map[string]string // by allQuoted
	lifted         []liftedCheck
	unfilled       []string     // statements that refresh a view, and were refused
	views          []filledView // in the order of their last refresh
	hasRows        bool
	heldBytes      int
	skipped        map[string]int // by kind of foreign statement
	source, filled string         // the dump's names for its current database, and for the one that had content
	order
}

// NewLoader logs in on conn, which stays the caller's to close. Notes is told what Load skips.
func NewLoader(ctx context.Context, conn net.Conn, user, database string, notes io.Writer) (*Loader, error) {
	config, err := pgconn.ParseConfig("host=127.0.0.1 sslmode=disable")
	if err != nil {
		return nil, err
	}
	config.User, config.Database, config.RuntimeParams = user, database, nil
	config.DialFunc = func(context.Context, string, string) (net.Conn, error) { return conn, nil }
	config.MaxProtocolMessageBodyLen = maxStatementBytes
	session, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		return nil, err
	}
	return &Loader{conn: session, user: user, database: database, notes: notes, skipped: map[string]int{}}, nil
}

// ServerMajor returns the server's major version, in digits.
func (l *Loader) ServerMajor() string {
	var major int
	_, _ = fmt.Sscanf(l.conn.ParameterStatus("server_version"), "%d", &major) // zero is earlier than any
	return strconv.Itoa(major)
}

// NoteOnlyChanges is for a dump of an app's own database, in which the statements about its name and its role change nothing.
func (l *Loader) NoteOnlyChanges() { l.onlyChanges = true }

// Load runs a dump in the plain format. After an error the database holds a part of it.
func (l *Loader) Load(ctx context.Context, dump io.Reader) error {
	script := &scanner{text: asWritten(dump)}
	defer l.dropPostponed()
	for {
		script.backslashes = l.conn.ParameterStatus("standard_conforming_strings") == "off"
		statement, err := script.next()
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		if len(l.postponed) > 0 && !copyIn.MatchString(statement) {
			if err := l.copyPostponed(ctx); err != nil {
				return err
			}
		}
		if err != nil {
			return l.finish(ctx, script.major)
		}
		if err = l.run(ctx, statement, script); l.lacksSRID(err, statement) {
			skipped := l.newSpool()
			defer skipped.Close() // a load comes here once
			if failure := l.copySRIDsEarly(ctx, script, skipped); failure != nil {
				err = errors.Join(err, failure)
			} else {
				err = l.run(ctx, statement, script)
			}
		}
		if err != nil {
			return fmt.Errorf("line %d, %s: %w", script.line, excerpt(statement), err)
		}
	}
}

func (l *Loader) finish(ctx context.Context, dumpedMajor string) error {
	if l.inTransaction() {
		return errors.New("the dump leaves a transaction open")
	}
	if err := l.refreshUnfilled(ctx); err != nil {
		return err
	}
	if err := l.refillStale(ctx); err != nil {
		return err
	}
	if err := l.replaceChecks(ctx); err != nil {
		return err
	}
	if err := l.noteOtherVersion(ctx, dumpedMajor); err != nil {
		return err
	}
	for _, setting := range l.settings {
		if err := l.try(ctx, setting.forGood, anything); err != nil {
			return err
		}
	}
	for _, kind := range foreign {
		if count := l.skipped[kind.what]; count > 0 && !l.onlyChanges {
			fmt.Fprintf(l.notes, "Skipped %s (statements: %d)\n", kind.what, count)
		}
	}
	return nil
}

func (l *Loader) inTransaction() bool { return l.conn.TxStatus() != 'I' }

func (l *Loader) run(ctx context.Context, statement string, script *scanner) error {
	if match := connect.FindStringSubmatch(statement); match != nil {
		l.source = match[1]
		return nil
	} else if psqlOnly.MatchString(statement) {
		return nil
	}
	if match := databaseSetting.FindStringSubmatch(statement); match != nil && match[1] == "" {
		return l.adoptSetting(ctx, OfDatabase, match[3], match[2])
	} else if match != nil && strings.Trim(match[1], `"`) == l.user {
		return l.adoptSetting(ctx, OfRoleInDatabase, match[3], match[2])
	}
	if noSearchPath.MatchString(statement) {
		l.path = emptyPath
	} else if setSearchPath.MatchString(statement) {
		l.path = ownPath
	}
	for _, kind := range foreign {
		if kind.like.MatchString(statement) {
			if !l.saysNothingNew(statement) {
				l.skipped[kind.what]++
			}
			return nil
		}
	}
	if fills.MatchString(statement) {
		if l.filled != "" && l.filled != l.source {
			return fmt.Errorf("the dump holds several databases, %s and %s: make one of a single database with pg_dump", l.filled, l.source)
		}
		l.filled = l.source
	}
	if addsRows.MatchString(statement) {
		if err := cmp.Or(l.findDependentTables(ctx), l.liftChecks(ctx)); err != nil {
			return err
		}
	}
	compares, err := l.mayMeanAppsEquality(ctx, statement)
	if err != nil {
		return err
	}
	if err := l.become(ctx, mode(compares || computes.MatchString(statement))); err != nil {
		return err
	}
	if match := addsForeignKey.FindStringSubmatch(statement); match != nil {
		return l.addForeignKey(ctx, match[1], match[2])
	} else if refreshes.MatchString(statement) {
		return l.refresh(ctx, statement)
	} else if !copyIn.MatchString(statement) {
		if err := l.try(ctx, statement, optional); err != nil {
			return err
		}
		return l.keepColumnOrder(ctx, statement)
	}
	return explain(l.copyRows(ctx, statement, script.rows()))
}

// hold counts SQL that the node keeps in memory until the end.
func (l *Loader) hold(sql string) error {
	if l.heldBytes += len(sql); l.heldBytes > maxStatementBytes {
		return fmt.Errorf("the dump's settings and checks are over %d MiB", maxStatementBytes>>20)
	}
	return nil
}

// saysNothingNew recognises what every backup of an app says about its database.
func (l *Loader) saysNothingNew(statement string) bool {
	return strings.HasPrefix(statement, "CREATE DATABASE "+l.database+" ") && strings.Contains(statement, "'C.UTF-8'")
}

// try runs a statement, and returns its error unless the dump can do without it.
func (l *Loader) try(ctx context.Context, statement string, skippable *regexp.Regexp) error {
	err := l.executeWithEnoughMemory(ctx, statement)
	refusal, refused := verdict(err)
	// A definition may compute after all, as when it inlines a function.
	if refused && !l.inTransaction() && l.mode == defining && !needless.MatchString(statement) {
		return cmp.Or(l.become(ctx, computing), l.try(ctx, statement, skippable))
	}
	for _, again := range []func(context.Context, string) error{l.executeWithLentPath, l.executeOnLongerPath} {
		if refused && !l.inTransaction() && slices.Contains(undefinedNames, refusal.Code) && computes.MatchString(statement) && defines(statement) {
			err = again(ctx, statement)
			refusal, refused = verdict(err)
		}
	}
	if !refused || l.inTransaction() {
		return explain(err)
	}
	switch {
	case needless.MatchString(statement):
	case skippable.MatchString(statement):
		fmt.Fprintf(l.notes, "Skipped %s: %s\n", excerpt(statement), refusal.Message)
	default:
		return explain(err)
	}
	return nil
}

// verdict returns the server's refusal of a statement, as against a failure of its own, such as a full disk.
func verdict(err error) (*pgconn.PgError, bool) {
	const missingFile = "58P01" // of an extension that is not installed
	ownFailures := []string{"08", "53", "57", "58", "XX"}
	refusal, ok := errors.AsType[*pgconn.PgError](err)
	return refusal, ok && (refusal.Code == missingFile || !slices.Contains(ownFailures, fmt.Sprintf("%.2s", refusal.Code)))
}

// explain adds where in a COPY or a function an error arose.
func explain(err error) error {
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok && refusal.Where+refusal.Detail != "" {
		return fmt.Errorf("%w: %.300s", err, strings.TrimSpace(refusal.Detail+" "+refusal.Where))
	}
	return err
}

func excerpt(statement string) string {
	line, _, _ := strings.Cut(statement, "\n")
	return fmt.Sprintf("`%.100s`", strings.TrimSuffix(line, ";"))
}
