package fdstate

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAnOldImageIsRefusedIfItMayKnowAFileByADeviceThatItDidNotRecord(t *testing.T) {
	holding := func(path string, flags int) *State {
		return &State{Descriptions: []description{{Kind: kindPath, Path: []byte(path), Flags: flags}}}
	}
	require.ErrorContains(t, holding("/data/app.db", unix.O_RDONLY).CheckEarlierRelease("/data"), "/data/app.db")
	require.NoError(t, holding("/data/app.log", unix.O_WRONLY).CheckEarlierRelease("/data"))
	require.NoError(t, holding("/database", unix.O_RDWR).CheckEarlierRelease("/data"))
	require.NoError(t, holding("/data/base/5/1259", unix.O_RDWR).CheckEarlierRelease(""))
	recorded := holding("/data/app.db", unix.O_RDWR)
	recorded.Pinned = []pinnedFile{{Path: []byte("/data/app.db")}}
	require.NoError(t, recorded.CheckEarlierRelease("/data"))
}

func TestAnOldImageIsRefusedIfItWasListingAFolderByPosition(t *testing.T) {
	listing := func(offset int) *State {
		return &State{Descriptions: []description{{Kind: kindPath, Path: []byte("/data"), Flags: unix.O_DIRECTORY, Offset: offset}}}
	}
	require.Error(t, listing(1500).CheckEarlierRelease("/data"))
	require.NoError(t, listing(0).CheckEarlierRelease("/data"))
	require.NoError(t, listing(firstNameOffset).CheckEarlierRelease("/data"))
}
