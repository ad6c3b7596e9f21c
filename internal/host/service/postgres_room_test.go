package service

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestOnlyTheTenantsDataStopsAtTheLimit(t *testing.T) {
	for _, name := range []string{"16384", "4000000000.12", "t3_16400", "2613", "pgsql_tmp30.1", "i3of8.p0.0", "0.1"} {
		assert.Zero(t, PostgresOverdraft(name, 1<<20), name)
		assert.Positive(t, PostgresOverdraft(name, 8<<10), name)
	}
	for _, name := range []string{"000000010000000000000011", "xlogtemp.31", "0001", "1259", "16384_fsm", "16384_vm", "pg_internal.init.31", "pg_control"} {
		assert.Positive(t, PostgresOverdraft(name, 1<<20), name)
	}
}
