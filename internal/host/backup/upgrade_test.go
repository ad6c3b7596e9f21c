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

func TestAWordThatALaterVersionReservesIsNoDifference(t *testing.T) {
	dumped := []item{{Name: `The columns of public.system_user`, Definition: `json json, "Body" text`}, {Name: `The table public.json would differ.`, Sum: "#1"}}
	copied := []item{{Name: `The columns of public."system_user"`, Definition: `"json" json, "Body" text`}, {Name: `The table public."json" would differ.`, Sum: "#1"}}
	require.Empty(t, differences(dumped, copied))
	copied[0].Definition, copied[1].Sum = `"json" json, body text`, "#2"
	require.Len(t, differences(dumped, copied), 2)
}
