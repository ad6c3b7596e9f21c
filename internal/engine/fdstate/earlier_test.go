package fdstate

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func dataWithFilesOf(bytes int64) Volume {
	return Volume{Dir: "/data", SizeOf: func(string) (int64, error) { return bytes, nil }}
}

func TestAnOldImageIsRefusedIfItMayKnowAFileByADeviceThatItDidNotRecord(t *testing.T) {
	holding := func(path string, flags int) *State {
		return &State{Descriptions: []description{{Kind: kindPath, Path: []byte(path), Flags: flags}}}
	}
	require.ErrorContains(t, holding("/data/app.db", unix.O_RDONLY).CheckEarlierRelease(dataWithFilesOf(4096)), "/data/app.db")
	require.NoError(t, holding("/data/app.log", unix.O_WRONLY).CheckEarlierRelease(dataWithFilesOf(4096)))
	require.NoError(t, holding("/database", unix.O_RDWR).CheckEarlierRelease(dataWithFilesOf(4096)))
	require.NoError(t, holding("/data/base/5/1259", unix.O_RDWR).CheckEarlierRelease(Volume{}))
	recorded := holding("/data/app.db", unix.O_RDWR)
	recorded.Pinned = []pinnedFile{{Path: []byte("/data/app.db")}}
	require.NoError(t, recorded.CheckEarlierRelease(dataWithFilesOf(4096)))
}

func TestAnOldImageIsRefusedIfItWasListingAFolderByPosition(t *testing.T) {
	listing := func(offset int) *State {
		return &State{Descriptions: []description{{Kind: kindPath, Path: []byte("/data"), Flags: unix.O_DIRECTORY, Offset: offset}}}
	}
	require.Error(t, listing(1500).CheckEarlierRelease(dataWithFilesOf(4096)))
	require.NoError(t, listing(0).CheckEarlierRelease(dataWithFilesOf(4096)))
	require.NoError(t, listing(firstNameOffset).CheckEarlierRelease(dataWithFilesOf(4096)))
}

func TestAnOldImageWakesWithAnOpenFileThatCannotBeADatabase(t *testing.T) {
	check := func(bytes int64, flags int) error {
		s := &State{Descriptions: []description{{Kind: kindPath, Path: []byte("/data/x"), Flags: flags}}}
		return s.CheckEarlierRelease(dataWithFilesOf(bytes))
	}
	require.NoError(t, check(700, unix.O_RDWR))
	require.NoError(t, check(1, unix.O_RDONLY))
	for _, bytes := range []int64{0, 1, 512, 3 << 16} {
		require.Error(t, check(bytes, unix.O_RDONLY|unix.O_NOFOLLOW), bytes)
		require.Error(t, check(bytes, unix.O_RDWR), bytes)
	}
}

func TestOnlyStateThatAnEarlierReleaseWouldMisreadOutgrowsIt(t *testing.T) {
	data := []byte("/data")
	open := func(d description) State { return State{Descriptions: []description{d}} }
	nameless := func(folder string) State {
		return State{Objects: []object{{}}, Linkable: map[int]linkable{0: {Folder: []byte(folder)}}}
	}
	connection := func(clientName string) State {
		door := []byte("/tmp/door")
		return State{Descriptions: []description{
			{Kind: kindUnix, Unix: &unixSocket{Name: door, Listening: true, Peer: peerNone}},
			{Kind: kindUnix, Unix: &unixSocket{Name: door, Peer: 2}}, {Kind: kindUnix, Unix: &unixSocket{Name: []byte(clientName), Peer: 1}},
		}}
	}
	for name, c := range map[string]struct {
		State
		outgrows bool
	}{
		"a listing of the volume":        {open(description{Path: data, Flags: unix.O_DIRECTORY, Offset: firstNameOffset + 9}), true},
		"an unread folder":               {open(description{Path: data, Flags: unix.O_DIRECTORY}), false},
		"a finished listing elsewhere":   {open(description{Path: []byte("/app"), Flags: unix.O_DIRECTORY, Offset: 1<<63 - 1}), false},
		"a nameless file on the volume":  {nameless("/data"), true},
		"a nameless file in /tmp":        {nameless("/tmp"), false},
		"a memfd that may not be run":    {State{Objects: []object{{Seals: unix.F_SEAL_EXEC}}}, true},
		"a flock that a mapping holds":   {State{Flocks: []mappedFlock{{Path: data}}}, true},
		"a Unix client with a name":      {connection("/tmp/client"), true},
		"a Unix client without one":      {connection(""), false},
		"a file of a reaped process":     {open(description{Path: []byte("/proc/self/stat")}), true},
		"a reset":                        {open(description{Reset: true}), true},
		"a named pipe with no hang-up":   {open(description{NoHangUp: true}), true},
		"watches that tell the next":     {open(description{NextWatchID: 3, Notify: []inotifyWatch{{ID: 2}}}), false},
		"watches whose latest is closed": {open(description{NextWatchID: 4, Notify: []inotifyWatch{{ID: 2}}}), true},
	} {
		c.Pinned = []pinnedFile{{Path: data}}
		require.Equal(t, c.outgrows, c.OutgrowsEarlierRelease(), name)
	}
}
