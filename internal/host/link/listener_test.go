package link

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/app"
)

func TestADeadServersPortIsFreeThoughAForkOfTheNodeHasItsListener(t *testing.T) {
	s := wake(t, nil)
	inFork := s.listen(dbAddress)
	shared, err := unix.FcntlInt(uintptr(inFork), unix.F_DUPFD_CLOEXEC, 0)
	require.NoError(t, err)
	(&Listener{s.Table, app.DB, shared}).Rescue()
	s.listen(dbAddress)
}
