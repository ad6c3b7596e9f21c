package token

import (
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
)

func TestAGrantThatAnEarlierReleaseRewritesAllowsNothing(t *testing.T) {
	var earlier struct {
		Name    string   `cbor:"1,keyasint"`
		Apps    []string `cbor:"2,keyasint"`
		Metrics bool     `cbor:"3,keyasint"`
	}
	var rewritten Grant
	written, err := cbor.Marshal(Grant{Name: "acme/bob", Account: app.NewAccountID("acme"), Role: Admin, Patterns: []string{"shop"}})
	require.NoError(t, err)
	require.NoError(t, cbor.Unmarshal(written, &earlier))
	written, err = cbor.Marshal(earlier)
	require.NoError(t, err)
	require.NoError(t, cbor.Unmarshal(written, &rewritten))
	for action := range endOfActions {
		require.False(t, rewritten.Allows(action, "shop"), action)
	}
}

// An account's token lies under that account's prefix alone, and the account's apps say whose they are.
func FuzzNamesStayWithTheirAccount(f *testing.F) {
	for _, seed := range [][3]string{{"acme", "bob", "shop-*"}, {"acme", "other/bob", "*"}, {"a-b", "c.d", "[a-z]"}, {"acme/x", "", `\`}} {
		f.Add(seed[0], seed[1], seed[2])
	}
	f.Fuzz(func(t *testing.T, account, name, pattern string) {
		id := app.NewAccountID(account)
		grant := Grant{Name: NameIn(account, name), Account: id, Role: Reader, Patterns: []string{pattern}}
		if app.CheckAccountName(account) != nil || grant.Check() != nil {
			return
		}
		require.Equal(t, account, AccountNameOf(grant.Name+".SECRET"))
		require.Equal(t, 1, strings.Count(grant.Name, "/"))
		matching := strings.ReplaceAll(pattern, "*", "x")
		require.True(t, grant.Covers(matching))
		require.Equal(t, matching, id.NewApp(matching).Name())
		require.Equal(t, id, id.NewApp(matching).Account())
	})
}
