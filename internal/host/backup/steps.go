package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"

	"tidewell/internal/app"
	"tidewell/internal/host/guest"
	"tidewell/internal/host/service"
)

// step runs a step of a backup or a restore, with a part's volume if one is named. Its complaints become the error.
// The caller is a guest or a start.
func (k *Keeper) step(ctx context.Context, volume app.Part, stdin io.Reader, stdout io.Writer, step ...string) error {
	var complaints guest.Head
	status, err := k.stack.Runner.Run(ctx, Program{k.opts.Programs.BackupStep(step...), "backup", volume}, stdin, stdout, &complaints)
	if err == nil && status == service.MigratedStatus {
		return ErrMigrated
	} else if err == nil && status == service.OutdatedStatus {
		return fmt.Errorf("%w %.1000s", errOutdated, complaints.String())
	} else if err == nil && status != 0 {
		return fmt.Errorf("%.1000s (status %d)", complaints.String(), status)
	}
	return err
}

// askStep is step that returns the step's output.
func (k *Keeper) askStep(ctx context.Context, volume app.Part, step ...string) (string, error) {
	var answer guest.Head
	err := k.step(ctx, volume, nil, &answer, step...)
	return answer.String(), err
}

// askNumber is askStep for a step that prints one.
func (k *Keeper) askNumber(ctx context.Context, volume app.Part, step ...string) (int64, error) {
	text, err := k.askStep(ctx, volume, step...)
	if err != nil {
		return 0, err
	}
	return strconv.ParseInt(text, 10, 64)
}

// feedStep runs a step on the app's volume, and reads its input to the end even if the step does not.
func (k *Keeper) feedStep(ctx context.Context, input io.Reader, stdout io.Writer, step ...string) error {
	stdin, feed := io.Pipe()
	fed := make(chan error, 1)
	go func() {
		_, err := io.Copy(feed, input)
		if feed.CloseWithError(err); errors.Is(err, io.ErrClosedPipe) {
			_, err = io.Copy(io.Discard, input)
		}
		fed <- err
	}()
	err := k.step(ctx, app.Web, stdin, stdout, step...)
	_ = stdin.Close()
	if err != nil {
		return err
	}
	return <-fed
}
