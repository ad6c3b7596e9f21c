package archive

import (
	"context"
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/format"
	"tidewell/internal/front/token"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/store/bucket"
)

func archiverInFolder(t *testing.T) *Archiver {
	store, err := bucket.Open(t.TempDir(), "key")
	require.NoError(t, err)
	return &Archiver{Options: Options{Level: func() format.Level { return format.Current }}, lineage: Lineage{store, "own"}}
}

// roll saves a roster from what the directory holds, and reads it back.
func roll(t *testing.T, a *Archiver, held Roster, retired directory.Retirements) Roster {
	time.Sleep(rosterEvery)
	domains := map[string]app.ID{}
	maps.Copy(domains, held.Domains)
	held.Domains = domains
	a.Roster = func(context.Context) (Roster, directory.Retirements, error) { return held, retired, nil }
	saved, err := a.saveRoster(t.Context())
	require.Equal(t, held.Unread != nil, err != nil, err)
	require.Equal(t, rosterEvery, saved.pause())
	read, err := a.lineage.Roster(t.Context())
	require.NoError(t, err)
	return read
}

func storePoints(t *testing.T, a *Archiver, ids ...app.ID) {
	for _, id := range ids {
		time.Sleep(time.Second)
		require.NoError(t, a.saveLink(t.Context(), id, link{place: place{Point: 1, First: 1}, At: ledger.Points{{ID: 1, UnixMS: time.Now().UnixMilli()}}}))
	}
}

func catalog(t *testing.T, l Lineage, roster Roster) []Holding {
	holdings, err := l.Catalog(t.Context(), roster, "")
	require.NoError(t, err)
	return holdings
}

func fates(t *testing.T, a *Archiver, roster Roster) map[app.ID]Fate {
	all := map[app.ID]Fate{}
	for _, h := range catalog(t, a.lineage, roster) {
		all[h.ID] = h.Fate
	}
	return all
}

func TestTheRosterKeepsWhatNobodyRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tokens := exportedTokens(t, "lost", "revoked")
		a := archiverInFolder(t)
		storePoints(t, a, "lost.a", "gone.a")
		roll(t, a, Roster{
			Apps: map[app.ID]bool{"lost.a": true, "gone.a": true}, Tokens: tokens,
			Domains: map[string]app.ID{"lost.example": "lost.a", "removed.example": "lost.a"},
		}, nil)
		notes := directory.Retirements{"app/gone": {"released:gone.a"}, "domain/removed.example": {"lost.a"}, "token/revoked": {"0000000000000000"}}
		for _, retired := range []directory.Retirements{notes, nil} { // the notes may be lost in their turn
			a.savedRoster = Roster{}
			roster := roll(t, a, Roster{}, retired)
			require.Equal(t, map[app.ID]Fate{"lost.a": Lost, "gone.a": Destroyed}, fates(t, a, roster))
			require.Equal(t, map[string]app.ID{"lost.example": "lost.a"}, roster.Domains)
			require.Equal(t, tokens[:1], roster.Tokens)
		}
	})
}

func TestAnAppThatCameAndWentBetweenTwoRostersStaysDestroyed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := archiverInFolder(t)
		before := roll(t, a, Roster{}, nil)
		storePoints(t, a, "brief.a", "unlucky.a")
		require.Equal(t, map[app.ID]Fate{"brief.a": Live, "unlucky.a": Live}, fates(t, a, before))
		after := roll(t, a, Roster{}, directory.Retirements{"app/brief": {"released:brief.a"}})
		require.Equal(t, map[app.ID]Fate{"brief.a": Destroyed, "unlucky.a": Lost}, fates(t, a, after))
		require.True(t, Choose(catalog(t, a.lineage, before))["brief"].IsDue())
		require.False(t, Choose(catalog(t, a.lineage, after))["brief"].IsDue(), "a whole restore would bring it back")
	})
}

func TestWhatAnEarlierReleaseRemovedDoesNotCountAsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, level := archiverInFolder(t), format.Five
		a.Level = func() format.Level { return level }
		storePoints(t, a, "old.a")
		roll(t, a, Roster{Apps: map[app.ID]bool{"old.a": true}, Domains: map[string]app.ID{"old.example": "old.a"}}, nil)
		level = format.Six
		roster := roll(t, a, Roster{}, nil)
		require.Equal(t, map[app.ID]Fate{"old.a": Unlisted}, fates(t, a, roster))
		require.Empty(t, roster.Domains)
	})
}

func TestALostTokenLosesAnAppThatIsDestroyedLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		exported, err := cbor.Marshal(map[int]any{1: token.Grant{Name: "lost", Apps: []string{"shop", "blog"}}})
		require.NoError(t, err)
		a := archiverInFolder(t)
		roll(t, a, Roster{Apps: map[app.ID]bool{"shop.a": true, "blog.a": true}, Tokens: [][]byte{exported}}, nil)
		roster := roll(t, a, Roster{Apps: map[app.ID]bool{"shop.b": true, "blog.a": true}}, directory.Retirements{"app/shop": {"released:shop.a"}})
		require.Equal(t, []string{"blog"}, grantOf(t, roster.Tokens[0]).Apps)
	})
}

func TestAnAppThatHasItsNameAgainIsNotDestroyed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := archiverInFolder(t)
		storePoints(t, a, "shop.a")
		roll(t, a, Roster{}, directory.Retirements{"app/shop": {"origin:shop.a", "released:shop.copy"}})
		require.Equal(t, Live, fates(t, a, roll(t, a, Roster{Apps: map[app.ID]bool{"shop.a": true}}, nil))["shop.a"])
		require.Equal(t, Lost, fates(t, a, roll(t, a, Roster{}, nil))["shop.a"])
	})
}

func TestTheOriginsOfADestroyedCopyEndWithItThoughTheirNotesAreLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := archiverInFolder(t)
		storePoints(t, a, "blog.a", "shop.a", "shop.b")
		roll(t, a, Roster{Apps: map[app.ID]bool{"blog.a": true, "shop.a": true}}, nil)
		roll(t, a, Roster{Apps: map[app.ID]bool{"shop.b": true}}, nil)
		origins := map[app.ID]app.ID{"shop.c": "shop.b", "shop.b": "shop.a", "shop.a": "blog.a"}
		roll(t, a, Roster{Apps: map[app.ID]bool{"shop.c": true}, RestoredFrom: origins}, nil)
		roll(t, a, Roster{}, directory.Retirements{"app/shop": {"released:shop.c"}})
		require.Equal(t, map[app.ID]Fate{"blog.a": Lost, "shop.a": Destroyed, "shop.b": Destroyed}, fates(t, a, roll(t, a, Roster{}, nil)))
	})
}

func TestAShardThatHasForgottenADestructionDoesNotUndoIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		exported, err := cbor.Marshal(map[int]any{1: token.Grant{Name: "former", Apps: []string{"shop"}}})
		require.NoError(t, err)
		a := archiverInFolder(t)
		storePoints(t, a, "shop.a", "shop.b")
		roll(t, a, Roster{Apps: map[app.ID]bool{"shop.b": true}, Domains: map[string]app.ID{"shop.example": "shop.b"}}, directory.Retirements{"app/shop": {"released:shop.a"}})
		for range 2 {
			roster := roll(t, a, Roster{Apps: map[app.ID]bool{"shop.a": true}, Domains: map[string]app.ID{"shop.example": "shop.a"}, Tokens: [][]byte{exported}}, nil)
			require.Equal(t, map[app.ID]Fate{"shop.a": Destroyed, "shop.b": Lost}, fates(t, a, roster))
			require.Equal(t, map[string]app.ID{"shop.example": "shop.b"}, roster.Domains)
			require.Empty(t, grantOf(t, roster.Tokens[0]).Apps)
		}
	})
}

func grantOf(t *testing.T, exported []byte) token.Grant {
	var kept struct {
		Grant token.Grant `cbor:"1,keyasint"`
	}
	require.NoError(t, cbor.Unmarshal(exported, &kept))
	return kept.Grant
}

func TestARosterKeepsWhatWasNotReadAsItWas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tokens := exportedTokens(t, "stuck", "revoked")
		a, unread := archiverInFolder(t), &Unread{Keys: []string{"app/stuck", "token/stuck", "domain/stuck.example"}}
		a.Roster = func(context.Context) (Roster, directory.Retirements, error) { return Roster{Unread: unread}, nil, nil }
		_, _ = a.saveRoster(t.Context())
		_, err := a.lineage.Roster(t.Context())
		require.ErrorIs(t, err, bucket.ErrMissing, "a first roster that lacks an app would keep it out of a restore")

		whole := roll(t, a, Roster{Apps: map[app.ID]bool{"stuck.a": true}, Domains: map[string]app.ID{"stuck.example": "stuck.a"}, Tokens: tokens}, nil)
		notes := directory.Retirements{"token/revoked": {"0000000000000000"}, "domain/stuck.example": {"stuck.a"}}
		roster := roll(t, a, Roster{Apps: map[app.ID]bool{"new.a": true}, Unread: unread}, notes)
		require.Equal(t, map[app.ID]bool{"stuck.a": true, "new.a": true}, roster.Apps)
		require.Equal(t, whole.Domains, roster.Domains)
		require.Equal(t, tokens[:1], roster.Tokens)
		require.Empty(t, roster.LostTokens)
	})
}

func TestWhatIsRemovedThroughAnEarlierReleaseThatJoinsLateStaysRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, level, tokens := archiverInFolder(t), format.Six, exportedTokens(t, "lost", "revoked")
		a.Level = func() format.Level { return level }
		kept := map[string]app.ID{"lost.example": "lost.a"}
		roll(t, a, Roster{Apps: map[app.ID]bool{"lost.a": true}, Domains: kept, Tokens: tokens}, nil)
		storePoints(t, a, "lost.a", "gone.a")
		roll(t, a, Roster{Apps: map[app.ID]bool{"gone.a": true}, Domains: map[string]app.ID{"gone.example": "gone.a"}, Tokens: tokens[1:]}, nil)
		for _, level = range []format.Level{format.Five, format.Five, format.Six, format.Six} {
			roster := roll(t, a, Roster{}, nil)
			require.Equal(t, tokens[:1], roster.Tokens)
			require.Equal(t, map[app.ID]Fate{"lost.a": Lost, "gone.a": Unlisted}, fates(t, a, roster))
			require.Equal(t, kept, roster.Domains)
		}
	})
}

func exportedTokens(t *testing.T, names ...string) (tokens [][]byte) {
	for _, name := range names {
		exported, err := cbor.Marshal(map[int]any{1: token.Grant{Name: name}})
		require.NoError(t, err)
		tokens = append(tokens, exported)
	}
	return tokens
}
