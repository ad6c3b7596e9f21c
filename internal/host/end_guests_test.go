package host

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
)

func TestEndedGuestsMakeWayForAFreeze(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.eval("1")
	left, ended, noisy := make(chan struct{}), make(chan error, 2), app.Release{Version: 2, Web: []string{"yes"}}
	command, deploy := &stalledClient{reached: make(chan struct{}), left: left}, &stalledClient{reached: make(chan struct{}), left: left}
	go func() {
		_, err := s.Run(s.context(), RunSpec{Release: noisy, BundleDir: s.spec.BundleDir, Argv: noisy.Web, Stdout: command})
		ended <- err
	}()
	go func() {
		_, err := s.Replace(s.context(), noisy, s.spec.BundleDir, deploy, nil)
		ended <- err
	}()
	<-command.reached
	<-deploy.reached

	cause := errors.New("the node is stopping")
	readmit, err := s.EndGuests(s.context(), cause)
	close(left)
	require.NoError(t, err)
	require.ErrorIs(t, <-ended, cause)
	require.ErrorIs(t, <-ended, cause)
	_, err = s.Run(s.context(), RunSpec{Argv: []string{"true"}})
	require.ErrorIs(t, err, cause)
	require.NoError(t, s.Freeze(s.context()))
	s.Thaw()
	readmit()
	s.mustRun("true")
}

func TestABackupsPauseLeavesAFrozenStackAlone(t *testing.T) {
	t.Parallel()
	s := puppetStack(t, Options{})
	s.eval("1")
	require.NoError(t, s.Freeze(s.context()))
	brief, cancel := context.WithTimeout(s.context(), 200*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, s.WhilePaused(brief, "", func(context.Context) error { return nil }), context.DeadlineExceeded)
	_, err := s.Save(s.context())
	require.NoError(t, err)
	s.Thaw()
	require.NoError(t, s.WhilePaused(s.context(), "", func(context.Context) error { return nil }))
	require.Equal(t, "2", s.eval("2"))
}
