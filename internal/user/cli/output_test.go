package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestColumnsLineUpWhenLastCellsAreEmpty(t *testing.T) {
	got := formatTable([][]string{{"PEER", "ZONE"}, {"10.0.0.1:7071", ""}, {"b:7071", "west"}})
	require.Equal(t, "PEER           ZONE\n10.0.0.1:7071\nb:7071         west\n", got)
}
