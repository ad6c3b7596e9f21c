package service

import (
	"encoding/binary"
	"math"
	"testing"

	"github.com/stretchr/testify/assert"
)

// renumbered is a pg_filenode.map in which pg_class is the file 17118.
func renumbered(string) []byte {
	stored, _ := binary.Append(nil, binary.NativeEndian, []uint32{0x592717, 1, 1259, 17118, 0, 16384})
	return stored
}

func overdraftOf(file string, sizeBytes, grownBytes uint64) int64 {
	return PostgresOverdraft("pg/"+file, sizeBytes, grownBytes, renumbered)
}

func TestOnlyTheTenantsDataStopsAtTheLimit(t *testing.T) {
	for _, name := range []string{
		"5/16384", "5/4000000000.12", "5/t3_16400", "5/2613", "pgsql_tmp/pgsql_tmp30.1", "pgsql_tmp/pgsql_tmp3.0.fileset/i3of8.p0.0",
	} {
		assert.Zero(t, overdraftOf("base/"+name, 1<<20, 1<<20), name)
		assert.Positive(t, overdraftOf("base/"+name, 80<<10, 80<<10), "%s, as large as a new hash index", name)
		assert.LessOrEqual(t, overdraftOf("base/"+name, 8<<10, 8<<10), int64(32<<20), name)
	}
	assert.Positive(t, overdraftOf("pg_notify/0001", 8<<10, 8<<10), "a DELETE's trigger may notify")
	assert.Less(t, overdraftOf("pg_notify/0001", 8<<10, 8<<10), overdraftOf("base/5/16384", 80<<10, 80<<10), "but not so much that TRUNCATE fails")
	assert.Positive(t, overdraftOf("base/5/16384", 1<<20, 8<<10), "VACUUM extends a BRIN index")
	for _, name := range []string{
		"pg_xact/0001", "base/5/1259", "base/5/17118", "base/5/16384_fsm", "base/5/16384_vm", "base/5/pg_internal.init.31", "global/pg_control", "global/17200",
	} {
		assert.Greater(t, overdraftOf(name, 1<<20, 1<<20), int64(32<<20), name)
		assert.LessOrEqual(t, overdraftOf(name, 1<<20, 1<<20), int64(1<<30), name)
	}
	for _, name := range []string{"000000010000000000000011", "xlogtemp.31"} {
		assert.EqualValues(t, math.MaxInt64, overdraftOf("pg_wal/"+name, 16<<20, 16<<20), name)
	}
}

func TestACatalogThatKeepsGrowingStopsEarly(t *testing.T) {
	swelling := overdraftOf("base/5/1255", 100<<20, 1<<20)
	assert.LessOrEqual(t, swelling, int64(48<<20))
	assert.Less(t, swelling, overdraftOf("base/5/1259", 100<<20, 8<<10), "a catalog that gains a page")
}

func TestOnlyTablesAndIndexesAreRelations(t *testing.T) {
	for file, want := range map[string][2]bool{
		"pg/base/5/16384": {true, true}, "pg/base/5/16384_fsm": {true, true}, "pg/base/5/16390.1": {true, true},
		"pg/base/5/1259": {true, false}, "pg/global/1262": {true, false},
		"pg/base/5/pg_internal.init": {}, "pg/pg_xact/0000": {}, "pg/pg_wal/000000010000000000000003": {},
	} {
		isRelation, isOfApp := ClassifyRelation(file)
		assert.Equal(t, want, [2]bool{isRelation, isOfApp}, file)
	}
}
