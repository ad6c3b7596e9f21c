package queues

import (
	"fmt"
	"strconv"
)

// A fork has its parent's jobs, and a pg-boss in its server would run them again although its workers are off.
// So they are put off by 10,000 years, which changes no state, and can be undone exactly.
const (
	parkedAfter = `'9000-01-01'`
	parkedFor   = `interval '87658200 hours'`
)

// An update copies each row, for which the app's disk may have no room. So a backlog is shifted in rounds, each into the room of the last.
const jobsPerRound, mostRounds = 5000, 16

// BossShift moves the jobs that wait or were running.
type BossShift struct{ sign, condition string }

// ParkBossJobs puts off every such job, and UnparkBossJobs undoes that.
var (
	ParkBossJobs   = BossShift{"+", "state <= 'active' AND start_after < " + parkedAfter}
	UnparkBossJobs = BossShift{"-", "state <= 'active' AND start_after BETWEEN '11000-01-01' AND '19000-01-01'"}
)

// Apply reports whether it has found any jobs to move. After an error some may have moved, and another call goes on from there.
func (s BossShift) Apply(query Query) (found bool, _ error) {
	schemas, err := query("SET default_transaction_read_only = off; SET statement_timeout = 0; SET lock_timeout = '5s';"+bossSchemas, 1, maxBossSchemas)
	if err != nil {
		return false, err
	}
	for _, schema := range schemas {
		counted, err := query(fmt.Sprintf("SELECT count(*) FROM %s.job WHERE %s", schema[0], s.condition), 1, 1)
		if err != nil || len(counted) == 0 {
			return found, err
		}
		if jobs, _ := strconv.Atoi(counted[0][0]); jobs > 0 {
			if found, err = true, s.inRounds(query, schema[0], min(jobs/jobsPerRound+1, mostRounds)); err != nil {
				return true, err
			}
		}
	}
	return found, nil
}

func (s BossShift) inRounds(query Query, schema string, rounds int) error {
	for round := range rounds {
		if round > 0 {
			if _, err := query(fmt.Sprintf("VACUUM (SKIP_LOCKED, TRUNCATE off, INDEX_CLEANUP on) %s.job", schema), 0, 0); err != nil {
				return err
			}
		}
		// Whole pages are emptied, so that the next round's rows fit.
		if _, err := query(fmt.Sprintf(`UPDATE %s.job SET start_after = start_after %[2]s %[3]s, started_on = started_on %[2]s %[3]s
			WHERE %[4]s AND (ctid::text::point)[0]::int8 %% %[5]d <= %[6]d`, schema, s.sign, parkedFor, s.condition, rounds, round), 0, 0); err != nil {
			return err
		}
	}
	return nil
}
