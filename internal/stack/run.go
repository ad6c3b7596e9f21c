package stack

import (
	"context"
	"io"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/host"
)

const causeRun = "run"

// Guest keeps a stack on this node, and awake, for a one-off command.
type Guest struct{ user *user }

// AdmitGuest fails with *Elsewhere if the stack's home is another node.
func (m *Manager) AdmitGuest(ctx context.Context, id app.ID) (Guest, error) {
	s, err := m.own(ctx, Ask{ID: id, Cause: causeRun})
	if err == nil {
		s.lingers()
	}
	return Guest{s}, err
}

// Leave must be called once.
func (g Guest) Leave() { g.user.leave(false) }

// Run runs a command beside the app and returns its exit status. It fills
// in spec's release, unless spec names one, and its folder.
func (g Guest) Run(ctx context.Context, spec host.RunSpec) (int, error) {
	s := g.user.session
	instance, current, err := g.instance(ctx)
	if err != nil {
		return 0, err
	}
	if spec.Release.Bundle == "" {
		spec.Release = current
	}
	if spec.BundleDir, err = s.manager.bundleDir(ctx, s.id, spec.Release); err != nil {
		return 0, err
	}
	spec.Stdout, spec.Stderr = s.gated(ctx, spec.Stdout), s.gated(ctx, spec.Stderr)
	asked := time.Now()
	spec.Starting = func() { s.recordCommandsWake(instance, asked) }
	status, err := instance.Run(ctx, spec)
	if err != nil {
		return 0, err
	}
	// Users take a finished command's files as stored, and its status is output too.
	if err := s.flush(ctx); err != nil {
		return 0, unavailable(err)
	}
	return status, unavailable(s.tenure.Confirm(ctx))
}

// gated returns a writer that passes output to w only once the epoch is confirmed.
func (s *session) gated(ctx context.Context, w io.Writer) io.Writer {
	if w == nil {
		return io.Discard
	}
	return gatedWriter{w, func() error { return s.confirm(ctx, nil) }}
}

type gatedWriter struct {
	w    io.Writer
	gate func() error
}

func (g gatedWriter) Write(p []byte) (int, error) {
	if err := g.gate(); err != nil {
		return 0, err
	}
	return g.w.Write(p)
}
