package pgdump

import (
	"context"
	"fmt"
	"regexp"
)

var dumpedFrom = regexp.MustCompile(`^-- Dumped from database version (\d+)`)

// computedColumns lists those whose values no dump holds.
const computedColumns = `SELECT format('%s.%I', attrelid::regclass, attname) FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
	WHERE attgenerated = 's' AND NOT attisdropped AND relkind IN ('r', 'p') AND NOT relispartition ORDER BY 1 LIMIT 1000`

// noteOtherVersion names the columns that this server may have computed otherwise than the dumped one. An upgrade compares their values instead.
func (l *Loader) noteOtherVersion(ctx context.Context, dumpedMajor string) error {
	if l.onlyChanges || dumpedMajor == "" || dumpedMajor == l.ServerMajor() {
		return nil
	}
	columns, err := l.query(ctx, noPath+computedColumns, 1)
	for _, column := range columns {
		fmt.Fprintf(l.notes, "PostgreSQL %s has computed %s again, which can give other values than %s had, as with unaccent or text search.\n", l.ServerMajor(), column[0], dumpedMajor)
	}
	return err
}
