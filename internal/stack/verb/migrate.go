package verb

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"sync/atomic"

	"tidewell/internal/app"
	"tidewell/internal/host"
	"tidewell/internal/host/advice"
	"tidewell/internal/stack"
)

// errMigratesElsewhere means that a detected migration has failed for want of a PostgreSQL that is not the stack's.
var errMigratesElsewhere = errors.New("it needs a database elsewhere")

// migrate runs a release's migration. One that was detected, and not written by the app's owner, is kept from the outside.
func migrate(ctx context.Context, v stack.Visit, instance stack.Instance, spec host.RunSpec, isDetected bool, out io.Writer) error {
	adviser := advice.ForRelease(spec.Release)
	both := adviser.Tee(out)
	spec.Argv, spec.Stdout, spec.Stderr = spec.Release.Migrate, both, both
	var database, other atomic.Pointer[netip.AddrPort] // what it was refused
	if isDetected {
		spec.KeptIn = func(tried netip.AddrPort, isPostgres bool) {
			if isPostgres {
				database.Store(&tried)
			} else {
				other.Store(&tried)
			}
		}
	}
	status, err := instance.Run(ctx, spec)
	if err != nil {
		return fmt.Errorf("run the release command: %w", err)
	}
	if tried := cmp.Or(database.Load(), other.Load()); tried != nil {
		fmt.Fprintf(out, "The migration was kept from %s: one that was only detected reaches just the app's own database. "+
			"To let it out, add a Procfile with the lines \"web: %s\" and \"release: %s\".\n", tried, lastWord(spec.Release.Web), lastWord(spec.Argv))
	}
	switch {
	case status == 0:
		return stack.Unavailable(v.Flush(ctx)) // the release must not outlast the files that it needs
	case database.Load() != nil:
		return fmt.Errorf("the release command exited with status %d, as %w; the app was not changed", status, errMigratesElsewhere)
	}
	return fmt.Errorf("the release command exited with status %d; the app was not changed%s", status, adviser.AfterError())
}

func lastWord(argv []string) string { return argv[len(argv)-1] }

// mayGoWithout reports whether a release goes live although its migration has failed: no release before it has relied on one.
func mayGoWithout(migrationErr error, before app.Release) bool {
	return errors.Is(migrationErr, errMigratesElsewhere) && len(before.Migrate) == 0
}
