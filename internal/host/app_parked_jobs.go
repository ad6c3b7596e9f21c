package host

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/host/queues"
	"tidewell/internal/host/service"
)

// parkingTimeout is enough for some 20 million jobs. A wait for a lock ends much sooner.
const parkingTimeout = 10 * time.Minute

// beforeServing keeps a pg-boss in the server from the jobs that wait while the workers are off, as a fork's are.
func (a *appPart) beforeServing(ctx context.Context, proc *process) (done func(), err error) {
	switch {
	case !proc.hasBoss || !slices.Contains(a.in.usedServers(), app.DB):
	case !proc.workersOff:
		if found, err := a.in.db.shiftJobs(ctx, queues.UnparkBossJobs); found && err != nil {
			return nil, fmt.Errorf("bring back the jobs of pg-boss that were put off while the workers were off: %w", err)
		} else if err != nil { // as good as no app has any, so this stops no boot
			a.in.log.Printf("any jobs of pg-boss that were put off while the workers were off stay so until the next boot: %v", err)
		}
	case a.in.currentRelease().IsOff(app.Working): // or else that release may go on, if this deploy fails
		if _, err = a.in.db.shiftJobs(ctx, queues.ParkBossJobs); err != nil {
			return nil, fmt.Errorf("put off the jobs of pg-boss while the workers are off: %w", err)
		}
		a.in.log.Printf("the jobs that wait in pg-boss are put off until `tidewell turn on %s workers`", a.in.spec.ID.Name())
	}
	return func() {}, nil
}

func (d *postgresPart) shiftJobs(ctx context.Context, shift queues.BossShift) (found bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, parkingTimeout)
	defer cancel()
	proc, err := d.ensure(ctx)
	if err != nil {
		return false, err
	}
	conn, err := proc.net.box.Dial(ctx, proc.Port)
	if err != nil {
		return false, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	session, err := service.ReadPostgres(conn)
	if err != nil {
		return false, err
	}
	return shift.Apply(session.Rows)
}
