package host

import (
	"context"
	"errors"
	"io"
	"net"
	"strconv"

	"tidewell/internal/host/pgdump"
	"tidewell/internal/host/service"
)

// dumpAttempts is how often a dump of either kind may find that its snapshot is from before a migration.
const dumpAttempts = 5

var errOutdated = errors.New("a table or another definition was changed each time that the dump began, so try again when that has ended")

func (in *Instance) runDump(ctx context.Context, output io.Writer) error {
	err := in.backupStep(ctx, "", nil, output, "dump", strconv.Itoa(dumpAttempts))
	for left := dumpAttempts; left > 0 && errors.Is(err, errOutdated); left-- {
		err = in.dumpUnderLocks(ctx, output)
	}
	return err
}

// dumpUnderLocks is for a table that is truncated without pause, or locked against the order of the tables. It is the second choice, since each row passes the node twice.
func (in *Instance) dumpUnderLocks(ctx context.Context, output io.Writer) error {
	network, err := in.network()
	if err != nil {
		return err
	}
	var clients *net.TCPListener
	if err := network.box.Do(func() (err error) {
		clients, err = net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		return err
	}); err != nil {
		return err
	}
	defer clients.Close()
	go pgdump.ShareSession(clients, func() (net.Conn, error) { return network.box.Dial(ctx, service.PostgresPort) })
	return in.backupStep(ctx, "", nil, output, "dump", "1", strconv.Itoa(clients.Addr().(*net.TCPAddr).Port))
}
