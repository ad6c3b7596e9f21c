package api

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
)

func TestACacheIsForOneTokenAndApp(t *testing.T) {
	owners := map[string]bool{}
	ids := []app.ID{app.AccountID("").NewApp("shop"), app.AccountID("").NewApp("shop")}
	for _, token := range []string{"", "first", "second", "first"} {
		for i, id := range ids {
			owners[cacheOwner(id, caller{token: token})] = true
			owners[firstCacheOwner("shop", []string{"these files", "others"}[i], caller{token: token})] = true
		}
	}
	require.Len(t, owners, 12)
	require.Empty(t, cacheOwner("", caller{}), "a new app finds no cache")
}
