package app

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMajors(t *testing.T) {
	set := MajorsOf(15, 17)
	for wanted, nearest := range map[int]int{14: 15, 15: 15, 16: 15, 17: 17, 18: 17, 99: 17} {
		require.Equal(t, nearest, set.Nearest(wanted))
	}
	require.Equal(t, 99, MajorsOf(15, 99).Nearest(99))
	require.True(t, set.Lacks(MajorsOf(17, 18)))
	require.False(t, set.Lacks(MajorsOf(17)) || set.Lacks(0) || Majors(0).Lacks(set))
}
