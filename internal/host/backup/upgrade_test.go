package backup

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTransactionNumbersSkipPastTheOldOnes(t *testing.T) {
	for old, option := range map[int64]string{
		731: "--next-transaction-id=1048576", 1 << 20: "--next-transaction-id=2097152", 1 << 30: "--epoch=1", 3<<32 + 5: "--epoch=4",
	} {
		require.Equal(t, option, transactionsAbove(old))
	}
}
