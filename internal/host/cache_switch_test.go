package host

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/app"
)

// newCrampedCacheStack has more keys than its cache's folder of images has room for.
func newCrampedCacheStack(t *testing.T) *cacheStack {
	s := newCacheStack(t, "")
	images := s.host.ImageDir(s.spec.ID, app.Cache)
	require.NoError(t, os.MkdirAll(images, 0o700))
	require.NoError(t, unix.Mount("tmpfs", images, "tmpfs", 0, "size=4k"))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(images, unix.MNT_DETACH)) })
	s.set("kept")
	require.NoError(t, s.redis("EVAL", "for i = 1, 9999 do redis.call('SET', redis.sha1hex(i), i) end return 1", 0).Err())
	return s
}

func TestASleepFailsRatherThanDropKeysThatHaveNoRoom(t *testing.T) {
	t.Parallel()
	s := newCrampedCacheStack(t)
	s.Instance.spec.Renewing = func() bool { return true }
	require.NoError(t, s.Freeze(s.context()))
	_, err := s.Save(s.context())
	require.ErrorIs(t, err, unix.ENOSPC)
	s.Thaw()
	s.requireValue("kept")
}

func TestOnlyAStopForRoomMaySealWithoutTheKeysAndAThawFindsThem(t *testing.T) {
	t.Parallel()
	s := newCrampedCacheStack(t)
	s.Instance.spec.Renewing = func() bool { return true }
	require.NoError(t, s.Freeze(s.context()))
	_, err := s.Save(ForRoom(s.context(), RoomStop{}))
	require.ErrorIs(t, err, unix.ENOSPC)
	sealed, err := s.Save(ForRoom(s.context(), RoomStop{MayLeaveKeys: true}))
	require.NoError(t, err)
	require.Equal(t, SealedPart{Note: keysLeftNote, DataLost: true}, sealed.Parts[app.Cache])
	s.Thaw()
	s.requireValue("kept")
}

func TestACacheBecomesDurableWithItsKeysThoughNoImageHasRoom(t *testing.T) {
	t.Parallel()
	s := newCrampedCacheStack(t)
	candidate, err := s.try(app.RedisDurable)
	require.NoError(t, err)
	candidate.Promote()
	s.reopenAs(app.RedisDurable)
	s.requireValue("kept")
}

func TestASleepInTheMiddleOfARestartKeepsTheKeys(t *testing.T) {
	t.Parallel()
	s := newCacheStack(t, "")
	s.set("kept")
	server := s.running()[app.Cache]
	server.restart("a test")
	<-server.gone
	s.sleep()
	s.requireValue("kept")
}

func TestADeployFailsIfTheAppHasBarredItsCacheFromSaving(t *testing.T) {
	t.Parallel()
	s := newCacheStack(t, "")
	require.NoError(t, s.redis("CONFIG", "SET", "shutdown-on-sigterm", "nosave", "requirepass", "secret").Err())
	_, err := s.try(app.RedisDurable)
	require.ErrorContains(t, err, "they are lost")
}
