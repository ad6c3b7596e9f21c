package verb

import (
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

// errMigratesElsewhere means that a detected migration has failed for want of a server that is not the stack's.
var errMigratesElsewhere = errors.New("it needs a server elsewhere")

// migrate runs a release's migration. One that was detected, and not written by the app's owner, is kept from the outside.
func migrate(ctx context.Context, v stack.Visit, instance stack.Instance, spec host.RunSpec, isDetected bool, out io.Writer) error {
	adviser := advice.ForRelease(spec.Release)
	both := adviser.Tee(out)
	spec.Argv, spec.Stdout, spec.Stderr = spec.Release.Migrate, both, both
	var refused refusals
	if isDetected {
		spec.KeptIn = refused.note
	}
	status, err := instance.Run(ctx, spec)
	if err != nil {
		return fmt.Errorf("run the release command: %w", err)
	}
	tried := refused.first.Load()
	if tried != nil && (status != 0 || !isWeb(*tried)) {
		fmt.Fprintf(out, "The migration was kept from %s: one that was only detected reaches just the app's own database. "+
			"To let it out, add a Procfile with the lines \"web: %s\" and \"release: %s\".\n", tried, lastWord(spec.Release.Web), lastWord(spec.Argv))
	}
	switch {
	case status == 0:
		return stack.Unavailable(v.Flush(ctx)) // the release must not outlast the files that it needs
	case tried != nil && !isWeb(*tried):
		return fmt.Errorf("the release command exited with status %d, as %w; the app was not changed", status, errMigratesElsewhere)
	}
	return fmt.Errorf("the release command exited with status %d; the app was not changed%s", status, adviser.AfterError())
}

// refusals keeps the first address that a command was refused, but the web's only for want of another: tools report there, also their failures.
type refusals struct {
	first atomic.Pointer[netip.AddrPort]
}

func (r *refusals) note(tried netip.AddrPort) {
	for first := r.first.Load(); first == nil || isWeb(*first) && !isWeb(tried); first = r.first.Load() {
		r.first.CompareAndSwap(first, &tried)
	}
}

func isWeb(to netip.AddrPort) bool { return to.Port() == 80 || to.Port() == 443 }

func lastWord(argv []string) string { return argv[len(argv)-1] }

// mayGoWithout reports whether a release goes live although its migration has failed: no release before it has relied on one.
func mayGoWithout(migrationErr error, before app.Release) bool {
	return errors.Is(migrationErr, errMigratesElsewhere) && len(before.Migrate) == 0
}
