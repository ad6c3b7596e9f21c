package capture

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"tidewell/internal/engine/kept"
)

func TestOnlyALargeUnchangedFileOfAReleaseIsMappedUnread(t *testing.T) {
	const large = 1 << 30
	node := Keeping{Store: &kept.Store{Covers: func(path string) bool { return strings.HasPrefix(path, "/usr/") }}}
	unread := func(k Keeping, path string, size, modified int64) bool {
		return k.needsNoReading(mappedFile{Path: path, SizeBytes: size, ModifiedNs: 1}, &unix.Stat_t{Size: size, Mtim: unix.NsecToTimespec(modified)})
	}
	require.True(t, unread(node, "/app/model", large, 1))
	require.False(t, unread(node, "/app/model", large, 2))
	require.False(t, unread(node, "/app/small", 1<<20, 1))
	require.False(t, unread(node, "/usr/model", large, 1))
	require.True(t, unread(Keeping{OwnRoot: true}, "/usr/model", large, 1))
	require.False(t, unread(Keeping{OwnRoot: true}, "/usr/model", large, 2))
	require.False(t, unread(Keeping{}, "/app/model", large, 1))
}
