package api

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/cluster/directory"
)

func TestACacheIsForOneTokenAndTenure(t *testing.T) {
	owners := map[string]bool{}
	for _, token := range []string{"", "first", "second", "first"} {
		for tenure := range uint64(2) {
			owners[cacheOwner("shop", directory.App{Tenure: tenure}, caller{token: token})] = true
		}
	}
	require.Len(t, owners, 6)
}
