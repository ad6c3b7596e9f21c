package host

import (
	"context"
	"slices"
	"time"

	"tidewell/internal/app"
)

// The app runs on between NextWake's look at its queues and its freeze, and may add a job. So they are asked once more while it is frozen.

// lastLook is what NextWake saw, if it saw no work in hand.
type lastLook struct {
	read     []app.Part    // the parts with queues
	patience time.Duration // for the next look
	late     time.Time     // when the work that the next look has found is due
}

// LateWake returns when the frozen stack must wake for work that came after NextWake, or zero.
func (in *Instance) LateWake() time.Time {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.web.lastLook.late
}

func (a *appPart) looksAgainAt(part app.Part) bool {
	a.in.mu.Lock()
	defer a.in.mu.Unlock()
	return slices.Contains(a.lastLook.read, part)
}

// lookAgain is for a server that still runs beside the frozen app.
func (a *appPart) lookAgain(ctx context.Context, db *process) {
	a.in.mu.Lock()
	look := a.lastLook
	a.in.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, look.patience)
	defer cancel()
	outlook := db.readPGBoss(ctx, unknownOwners)
	due, atOnce := outlook.Next, time.Now().Add(time.Second)
	if outlook.Running != "" || outlook.Unforeseen != "" || !due.IsZero() && due.Before(atOnce) {
		due = atOnce
	}
	a.in.mu.Lock()
	defer a.in.mu.Unlock()
	if late := a.lastLook.late; !due.IsZero() && (late.IsZero() || due.Before(late)) {
		a.lastLook.late = due
	}
}
