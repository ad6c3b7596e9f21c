package queues

import "fmt"

// A fork has its parent's jobs, and a pg-boss in its server would run them again although its workers are off.
// So they are put off by 10,000 years, which changes no state, and can be undone exactly.
const (
	parkedAfter = `'9000-01-01'`
	parkedFor   = `interval '87658200 hours'`
)

// ParkBossJobs is the SQL that puts off every job that waits or was running, and UnparkBossJobs the SQL that undoes that.
var (
	ParkBossJobs   = shiftBossJobs("+", "start_after < "+parkedAfter)
	UnparkBossJobs = shiftBossJobs("-", "start_after BETWEEN '11000-01-01' AND '19000-01-01'")
)

func shiftBossJobs(sign, condition string) string {
	return fmt.Sprintf(`SET search_path = pg_catalog, pg_temp; SET transaction_read_only = off; SET lock_timeout = '5s';
		DO $$ DECLARE space text; BEGIN FOR space IN %s LOOP
			EXECUTE format($sql$UPDATE %%s.job SET start_after = start_after %[2]s %[3]s, started_on = started_on %[2]s %[3]s WHERE state <= 'active' AND %[4]s$sql$, space);
		END LOOP; END $$`, bossSchemas, sign, parkedFor, condition)
}
