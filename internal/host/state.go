package host

import "tidewell/internal/app"

// phase is where a part stands. Whether its process is frozen is the instance's to say, and whether it is leaving, the kernel's.
//
//	asleep ──┐ begin             serve           vacate
//	         ├───────► starting ───────► running ───────► stopped, or asleep if it has left its keys
//	stopped ─┘            │                 ▲
//	    reserve           ▼       serve     │ unreserve
//	  (from those too) reserved ───────► overtaken
//
// A start that fails, and a reservation that ends, lead back to asleep or stopped. A deploy's version is served without a start.
type phase uint8

const (
	stopped   phase = iota // it has neither a process nor an image
	asleep                 // it has an image, of its process or of its keys
	starting               // it is being woken or booted, and callers wait for that
	reserved               // a deploy or a restore has its place, and callers wait for the outcome
	overtaken              // it has come up after all while reserved, and is about to be retired
	running
)

// partState is a part's phase, with what belongs to that. Only its methods change it, under Instance.mu.
type partState struct {
	phase   phase
	sealed  SealedPart // its Image is zero once the part has run
	start   *start     // what callers wait for, while starting, reserved or overtaken
	process *process   // while running or overtaken
}

// isUp reports whether the part has a process, which may be frozen or leaving.
func (s partState) isUp() bool { return s.phase == running || s.phase == overtaken }

// isAwaited reports whether there is a start to wait for.
func (s partState) isAwaited() bool {
	return s.phase == starting || s.phase == reserved || s.phase == overtaken
}

// isAtRest reports whether a start may begin.
func (s partState) isAtRest() bool { return s.phase == stopped || s.phase == asleep }

// rest leaves a part that neither runs nor starts with what its next start will find.
func (s *partState) rest(sealed SealedPart) {
	if s.phase, s.sealed = asleep, sealed; sealed.Image.IsZero() {
		s.phase = stopped
	}
}

func (s *partState) begin(attempt *start) { s.phase, s.start = starting, attempt }

// spend records that the part is about to run, so its image can never be used or sealed again.
func (s *partState) spend(note string) { s.sealed = SealedPart{Note: note} }

// explain says why the part will have to boot.
func (s *partState) explain(note string) { s.sealed.Note = note }

// reserve has callers wait for a start that does nothing, in place of any other. They look again when it is done.
func (s *partState) reserve() *start {
	s.start = &start{cancel: func(error) {}, done: make(chan struct{}), err: errSuperseded}
	if s.isUp() {
		s.phase = overtaken
	} else {
		s.phase = reserved
	}
	return s.start
}

// unreserve lets those who waited for a reservation look again.
func (s *partState) unreserve(reservation *start) {
	s.finish(reservation)
	close(reservation.done)
}

// finish ends a start, unless a reservation has taken its place.
func (s *partState) finish(attempt *start) {
	if s.start != attempt {
		return
	}
	if s.start = nil; s.isUp() {
		s.phase = running
	} else {
		s.rest(s.sealed)
	}
}

// serve makes proc the part's process, in place of any other. A start must have finished first.
func (s *partState) serve(proc *process) {
	if s.process, s.sealed = proc, (SealedPart{}); s.isAwaited() {
		s.phase = overtaken
	} else {
		s.phase = running
	}
}

// vacate takes the part's process or image away, and leaves it with sealed.
func (s *partState) vacate(sealed SealedPart) {
	if s.process = nil; !s.isAwaited() {
		s.rest(sealed)
	} else if s.sealed = sealed; s.phase == overtaken {
		s.phase = reserved
	}
}

// shown is the phase as users see it.
func (s partState) shown(isFrozen bool) app.State {
	switch {
	case s.isUp() && isFrozen:
		return app.Saving
	case s.isUp():
		return app.Awake
	case s.isAwaited():
		return app.Waking
	case s.phase == asleep:
		return app.Asleep
	}
	return app.Stopped
}
