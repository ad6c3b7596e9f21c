package backup

import (
	"context"
	"errors"
	"io"
	"net"
	"strconv"

	"tidewell/internal/host/pgdump"
)

// dumpAttempts is how often a dump of either kind may find that its snapshot is from before a migration.
const dumpAttempts = 5

var errOutdated = errors.New("a table or another definition was changed each time that the dump began, so try again when that has ended")

// runDump takes "" for the major version that the database has.
func (k *Keeper) runDump(ctx context.Context, output io.Writer, forMajor string) error {
	err := k.step(ctx, "", nil, output, "dump", strconv.Itoa(dumpAttempts), forMajor)
	for left := dumpAttempts; left > 0 && errors.Is(err, errOutdated); left-- {
		err = k.dumpUnderLocks(ctx, output, forMajor)
	}
	return err
}

// dumpUnderLocks is for a table that is truncated without pause, or locked against the order of the tables. It is the second choice, since each row passes the node twice.
func (k *Keeper) dumpUnderLocks(ctx context.Context, output io.Writer, forMajor string) error {
	clients, dial, err := k.stack.Database.ListenBeside(ctx)
	if err != nil {
		return err
	}
	defer clients.Close()
	go pgdump.ShareSession(clients, dial)
	return k.step(ctx, "", nil, output, "dump", "1", forMajor, strconv.Itoa(clients.Addr().(*net.TCPAddr).Port))
}
