package format

import (
	"testing"

	"github.com/stretchr/testify/require"
)

type setting struct {
	Old    int
	Needed bool `json:"needed,omitempty" level:"5"`
	Extra  int  `level:"5,optional"`
}

type nest struct {
	One     setting
	Pointer *setting
	List    []setting
	Map     map[string]setting
}

func nests(s setting) []nest {
	return []nest{{One: s}, {Pointer: &s}, {List: []setting{{}, s}}, {Map: map[string]setting{"a": s}}}
}

func TestALowLevelRefusesWhatItCannotKeep(t *testing.T) {
	for _, value := range nests(setting{Needed: true}) {
		_, err := Fit(value, 0)
		require.ErrorIs(t, err, ErrTooLow)
		require.ErrorContains(t, err, "needed needs format level 5")

		got, err := Fit(value, Five)
		require.NoError(t, err)
		require.Equal(t, value, got)
	}
}

func TestAnOptionalFieldIsLeftOutOfACopy(t *testing.T) {
	values := nests(setting{Old: 1, Extra: 2})
	for i, want := range nests(setting{Old: 1}) {
		got, err := Fit(values[i], Oldest)
		require.NoError(t, err)
		require.Equal(t, want, got)
	}
	require.Equal(t, nests(setting{Old: 1, Extra: 2}), values)
}
