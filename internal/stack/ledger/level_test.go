package ledger

import (
	"bytes"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/format"
	"tidewell/internal/peer"
	"tidewell/internal/store/group"
)

// oldestFields lists the stored fields below a type that carry no level tag.
func oldestFields(t reflect.Type) (names []string) {
	switch t.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Map, reflect.Array:
		return oldestFields(t.Elem())
	case reflect.Struct:
		for field := range t.Fields() {
			key, _, _ := strings.Cut(field.Tag.Get("cbor"), ",")
			if added, _ := format.Of(field); field.IsExported() && key != "-" && added == format.Oldest {
				names = append(append(names, t.Name()+"."+key), oldestFields(field.Type)...)
			}
		}
	}
	return names
}

func TestEveryFieldThatTheOldestLevelLacksHasALevelTag(t *testing.T) {
	released, err := os.ReadFile("testdata/fields-of-193cba1.txt")
	require.NoError(t, err)
	untagged := slices.Concat(oldestFields(reflect.TypeFor[Record]()), oldestFields(reflect.TypeFor[State]()))
	slices.Sort(untagged)
	require.Equal(t, strings.Fields(string(released)), slices.Compact(untagged), "see package format")
}

func TestOnlyAnAcceptedRecordRaisesTheLevelAndNoneLowersIt(t *testing.T) {
	dir := t.TempDir()
	m := openMachine(t, dir)
	apply := func(level format.Level, revision uint64) format.Level {
		encoded, err := Record{Level: level, Kind: KindActivate, Activate: Activation{Owner: 1, Nonce: m.Applied(), Revision: revision}}.Encode()
		require.NoError(t, err)
		_, err = m.Apply(m.Applied()+1, encoded)
		require.NoError(t, err)
		require.NoError(t, m.Checkpoint())
		saved, err := readState(dir, stateFile)
		require.NoError(t, err)
		return saved.Level
	}
	readAsBefore := func() error { return oldestStateFormat.Load(filepath.Join(dir, stateFile), new(State)) }

	require.Zero(t, apply(format.Oldest, 0))
	require.Zero(t, apply(format.Five, 99), "fenced")
	require.NoError(t, readAsBefore())
	require.Equal(t, format.Five, apply(format.Five, 1))
	require.Equal(t, format.Five, apply(format.Oldest, 3))
	require.Error(t, readAsBefore())
}

func TestALaterLevelIsRefusedInARecordAndInACopy(t *testing.T) {
	encoded, err := Record{Level: format.Current, Kind: KindFire}.Encode()
	require.NoError(t, err)
	encoded[0]++
	_, err = Decode(encoded)
	require.ErrorContains(t, err, "needs a newer Tidewell")

	head, err := encodeState(State{Level: format.Current + 1})
	require.NoError(t, err)
	require.ErrorContains(t, openMachine(t, t.TempDir()).Restore(1, bytes.NewReader(head)), "needs a newer Tidewell")
}

func TestAPairInTheMiddleOfADemotionRaisesNoLevel(t *testing.T) {
	set := &Set{LevelOf: func(peer.ID) format.Level { return format.Current }, ClusterLevel: func() format.Level { return format.Five }}
	require.Equal(t, format.Five, set.commonLevel(group.Members{Voters: []peer.ID{1, 2}}))
	require.Equal(t, format.Current, set.commonLevel(group.Members{Voters: []peer.ID{1, 2}, Learners: []peer.ID{3}}))
}
