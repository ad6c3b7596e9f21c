package volume

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAnOverdraftIsGrantedOnceFromWhereTheVolumeBecameFull(t *testing.T) {
	const allowanceBytes = 1 << 20
	byFolder := func(path string, _, _ uint64, _ func(string) []byte) int64 {
		if path == "wal/log" {
			return Unlimited
		}
		return allowanceBytes
	}
	f := mountWith(t, openStore(t, t.TempDir(), Options{}), MountOptions{UID: testUID, Overdraft: byFolder})
	require.NoError(t, unix.Mkdir(f.path("wal"), 0o700))
	f.write("table", randomBytes(4*allowanceBytes))
	f.opts.QuotaBytes = allowanceBytes
	f.sleep()
	asTenant(func() { f.write("wal/log", randomBytes(2*allowanceBytes)) })

	fill := func(name string) int {
		_, accepted := f.fill(name, 2*allowanceBytes)
		return len(accepted)
	}
	require.InDelta(t, allowanceBytes, fill("first"), 2*chunkBytes)
	f.sleep()
	asTenant(func() { require.ErrorIs(t, writeSynced(f.path("second"), randomBytes(2*chunkBytes)), unix.ENOSPC) })
	require.NoError(t, unix.Truncate(f.path("table"), 0))
	require.InDelta(t, allowanceBytes, fill("third"), 2*chunkBytes, "deleting gives it back")
}

func TestTheSparedFolderTakesNothingFromTheQuota(t *testing.T) {
	const quotaBytes = 4 << 20
	onlyLog := func(path string, _, _ uint64, _ func(string) []byte) int64 {
		if path == "wal/old" || path == "wal/new" {
			return Unlimited
		}
		return 0
	}
	f := mountWith(t, openStore(t, t.TempDir(), Options{}), MountOptions{UID: testUID, Overdraft: onlyLog, SparedFolder: "wal", QuotaBytes: quotaBytes})
	require.NoError(t, unix.Mkdir(f.path("wal"), 0o700))
	f.write("wal/old", randomBytes(quotaBytes/2))
	f.sleep()
	asTenant(func() { f.write("wal/new", randomBytes(quotaBytes)) })
	_, accepted := f.fill("table", 2*quotaBytes)
	require.InDelta(t, quotaBytes, len(accepted), 2*chunkBytes)
	require.NoError(t, unix.Truncate(f.path("wal/new"), 0))
	asTenant(func() { require.ErrorIs(t, writeSynced(f.path("more"), randomBytes(4*chunkBytes)), unix.ENOSPC) })
}
