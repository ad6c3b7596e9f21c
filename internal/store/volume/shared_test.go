package volume

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestOverwritingSharedBlocksTakesRoomOnTheDisk(t *testing.T) {
	const fileBytes, roomBytes = 4 << 20, 1 << 20
	mark := func(f *fixture) uint64 {
		index := f.store.state.Index + 1
		require.NoError(f.t, f.store.Retain(index, []uint64{index}))
		return index
	}
	lend := func(f *fixture) (offer string) {
		offer, index := filepath.Join(f.t.TempDir(), "offer"), mark(f)
		require.NoError(f.t, f.store.Lend(index, offer))
		require.NoError(f.t, f.store.Retain(index+1, nil))
		return offer
	}
	for name, share := range map[string]func(*fixture){
		"nobody":     nil,
		"a point":    func(f *fixture) { mark(f) },
		"a borrower": func(f *fixture) { lend(f) },
		"a lender": func(f *fixture) {
			offer := lend(f)
			f.store = openStore(f.t, f.t.TempDir(), Options{})
			require.NoError(f.t, f.store.Adopt(1, offer))
		},
	} {
		t.Run(name, func(t *testing.T) {
			eachKind(t, MountOptions{QuotaBytes: 1 << 30, DiskFree: func() int64 { return 64<<20 + roomBytes }}, func(t *testing.T, f *fixture) {
				content := randomBytes(fileBytes)
				f.write("file", content)
				if f.sleep(); share != nil {
					share(f)
					f.sleep()
				}
				var written int
				var err error
				asTenant(func() {
					file := f.create("file")
					defer file.Close()
					for err == nil && written < fileBytes {
						page, n := randomBytes(2*blockBytes), 0
						n, err = file.WriteAt(page, int64(written))
						written += copy(content[written:], page[:n])
					}
					require.NoError(t, file.Sync())
				})
				if share == nil {
					require.NoError(t, err)
				} else {
					require.ErrorIs(t, err, unix.ENOSPC)
					require.Equal(t, roomBytes, written)
				}
				f.requireContent("file", content)
				f.sleep()
				f.requireContent("file", content)
			})
		})
	}
}
