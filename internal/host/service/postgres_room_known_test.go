package service

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/known"
)

func TestTheOverdraftOfTheWALHasABound(t *testing.T) {
	overdraft := overdraftOf("pg_wal/000000010000000000000011", 16<<20, 16<<20)
	known.Bug(t, "tenant-passes-disk", func(t known.T) { require.Less(t, overdraft, int64(math.MaxInt64)) })
}
