package pgdump

import (
	"cmp"
	"context"
	"fmt"
	"strings"
)

// The server starts with half of the first, and its cgroup has room for the second.
const firstRaiseMiB, mostWorkMiB = 512, 4096

// executeWithEnoughMemory raises the limit for one statement that refuses to work within it, as the build of an IVFFlat index does.
func (l *Loader) executeWithEnoughMemory(ctx context.Context, statement string) error {
	err := l.execute(ctx, statement)
	for mib := firstRaiseMiB; mib <= mostWorkMiB && wantsMemory(err) && !l.inTransaction(); mib *= 2 {
		if err := l.conn.Exec(ctx, fmt.Sprintf("SET maintenance_work_mem = '%dMB'", mib)).Close(); err != nil {
			return err
		}
		err = cmp.Or(l.execute(ctx, statement), l.conn.Exec(ctx, "RESET maintenance_work_mem").Close())
	}
	return err
}

func wantsMemory(err error) bool {
	const limitExceeded = "54000"
	refusal, refused := verdict(err)
	return refused && refusal.Code == limitExceeded && strings.Contains(refusal.Message, "maintenance_work_mem")
}
