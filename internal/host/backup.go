package host

import (
	"context"
	"fmt"
	"io"
	"strconv"
	"strings"

	"tidewell/internal/app"
	"tidewell/internal/wait"
)

// WhilePaused calls snapshot with the app's processes stopped. If they cannot be stopped they run on,
// and a snapshot of their volume is then what a power cut would leave.
func (in *Instance) WhilePaused(ctx context.Context, snapshot func(context.Context) error) error {
	g, err := in.admitGuest(ctx) // so never beside a freeze
	if err != nil {
		return err
	}
	defer g.leave()
	defer in.putOffSurveys()()
	in.sleepMu.Lock()
	defer in.sleepMu.Unlock()
	if proc := in.running()[app.Web]; proc != nil {
		if err := proc.freeze(g.ctx); err != nil {
			in.log.Printf("the app runs on during its backup: %v", err)
		}
		defer proc.thaw()
	}
	return g.blame(snapshot(g.ctx))
}

// DumpDatabase writes the database in pg_dump's custom format.
func (in *Instance) DumpDatabase(ctx context.Context, dump, notes io.Writer) error {
	g, err := in.admitGuest(ctx)
	if err != nil {
		return err
	}
	ctx = g.ctx
	dump, finishDump := detach(ctx, dump)
	defer finishDump()
	notes, finishNotes := detach(ctx, notes)
	defer finishNotes()
	defer g.leave()
	needs, err := in.askStep(ctx, "", "dump_needs")
	if err != nil {
		return err
	}
	if locks, err := strconv.Atoi(needs); err == nil {
		fmt.Fprintln(notes, "PostgreSQL restarts once, with the role and the locks that a backup of this database needs.")
		if err := in.backupStep(ctx, app.DB, nil, nil, "prepare_dump", strconv.Itoa(locks)); err != nil {
			return err
		}
		if err := in.restartDatabase(ctx, "it was restarted for a backup"); err != nil {
			return err
		}
	}
	return in.backupStep(ctx, "", nil, dump, "dump")
}

// backupStep runs a step of a backup or a restore, with a part's volume if one is named. The caller is a guest or a start.
func (in *Instance) backupStep(ctx context.Context, volume app.Part, stdin io.Reader, stdout io.Writer, step ...string) error {
	var complaints headBuffer
	tool := program{Service: in.host.opts.Programs.BackupStep(step...), source: "backup", volume: volume}
	status, err := in.runGuest(ctx, tool, stdin, stdout, &complaints)
	if err == nil && status != 0 {
		return fmt.Errorf("%.1000s (status %d)", complaints.String(), status)
	}
	return err
}

// askStep is backupStep that returns the step's output.
func (in *Instance) askStep(ctx context.Context, volume app.Part, step ...string) (string, error) {
	var answer headBuffer
	err := in.backupStep(ctx, volume, nil, &answer, step...)
	return answer.String(), err
}

// headBuffer keeps the beginning of what is written to it.
type headBuffer []byte

func (b *headBuffer) Write(p []byte) (int, error) {
	const keptBytes = 1 << 20
	*b = append(*b, p[:min(len(p), keptBytes-len(*b))]...)
	return len(p), nil
}

func (b *headBuffer) String() string { return strings.TrimSpace(string(*b)) }

func (in *Instance) restartDatabase(ctx context.Context, note string) error {
	proc, err := in.ensure(ctx, app.DB)
	if err != nil {
		return err
	}
	in.sleepMu.Lock() // stops must not overlap
	proc.stop(note)
	in.sleepMu.Unlock()
	if err := wait.On(ctx, proc.gone); err != nil {
		return err
	}
	return in.Ensure(ctx, app.DB)
}
