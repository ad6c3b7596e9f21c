package queues

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/robfig/cron/v3"

	"tidewell/internal/app"
)

// The schemas that are understood are those of pg-boss 10.0 to 12.45.
const oldestBossSchema, newestBossSchema = 21, 50

const (
	maxBossSchemas, maxSessions = 16, 200
	// bossWindow is how long after a rule's time pg-boss still sends its job. It looks when it pleases, so the app stays awake throughout.
	bossWindow = time.Minute
	// clockChange outlasts the hours that a zone skips or repeats, in which parsers disagree.
	clockChange = 2 * time.Hour
)

// bossSchemas takes only tables, since a view could say anything.
const bossSchemas = `SELECT quote_ident(nspname) FROM pg_type t JOIN pg_namespace n ON n.oid = typnamespace
	WHERE typname = 'job_state' AND typtype = 'e' AND (SELECT count(*) FROM pg_class
		WHERE relname IN ('job', 'schedule', 'version') AND relnamespace = n.oid AND relkind IN ('r', 'p')) = 3`

// bossJobs has one snapshot, so that no job slips between two states. A dead letter that no worker has taken in time waits for a person.
const bossJobs = `SELECT kind, left(name, 60), ceil(extract(epoch FROM least(greatest(start_after, 'epoch'), '5000-01-01')) * 1000) FROM (
	(SELECT 'running' AS kind, name, start_after FROM %[1]s.job WHERE state = 'active' AND (start_after > ` + parkedAfter + `) IS NOT TRUE LIMIT 1)
	UNION ALL (SELECT 'next', name, start_after FROM %[1]s.job WHERE state < 'active' AND start_after > now() - %[2]s
		AND start_after < ` + parkedAfter + ` ORDER BY start_after LIMIT 1)
	UNION ALL (SELECT 'overdue', name, start_after FROM %[1]s.job WHERE state < 'active' AND start_after <= now() - %[2]s AND (state = 'retry'
		OR name NOT IN (SELECT dead_letter FROM %[1]s.queue WHERE dead_letter <> name)
		AND name NOT IN (SELECT DISTINCT dead_letter FROM %[1]s.job WHERE dead_letter <> name)) LIMIT 1)) jobs`

// Query returns up to so many rows of that width from the stack's database, or fails.
type Query func(sql string, width, most int) ([][]string, error)

// ReadPGBoss looks at pg-boss's tables in every schema. Its Takers may only be senders: their queries are alike.
func ReadPGBoss(query Query, portOwners func() map[int][]int) (found Outlook) {
	if err := survive(func() error { return found.readBoss(query, portOwners) }); err != nil {
		found.Unforeseen = "the node cannot read pg-boss's jobs (" + err.Error() + ")"
	}
	return found
}

func (o *Outlook) readBoss(query Query, portOwners func() map[int][]int) error {
	schemas, err := query(bossSchemas, 1, maxBossSchemas)
	if err != nil || len(schemas) == 0 {
		return err
	}
	for _, schema := range schemas {
		if err := o.readBossSchema(query, schema[0]); err != nil {
			return err
		}
	}
	// The tables alone may be left over from before a move to another database.
	sessions, err := query(`SELECT client_port FROM pg_stat_activity WHERE pid <> pg_backend_pid() AND client_port IS NOT NULL
		AND (application_name LIKE 'pgboss%' OR query ~ 'FOR UPDATE.* SKIP LOCKED' AND query ~ 'start_after' AND query ~ 'started_on')`, 1, maxSessions)
	owners := portOwners()
	for _, session := range sessions {
		port, _ := strconv.Atoi(session[0])
		if pids := owners[port]; len(pids) > 0 {
			o.noteTaker(app.PGBoss, pids[0])
		}
	}
	return err
}

func (o *Outlook) readBossSchema(query Query, schema string) error {
	versions, err := query(fmt.Sprintf("SELECT max(version) FROM %s.version", schema), 1, 1)
	if err != nil {
		return err
	}
	text := strings.Join(slices.Concat(versions...), "")
	if version, _ := strconv.Atoi(text); version < oldestBossSchema || version > newestBossSchema {
		return fmt.Errorf("its schema has version %.20q, and the node knows %d to %d", text, oldestBossSchema, newestBossSchema)
	}
	jobs, err := query(fmt.Sprintf(bossJobs, schema, fmt.Sprintf("interval '%.0f s'", abandonedAfter.Seconds())), 3, 3)
	if err != nil {
		return err
	}
	for _, job := range jobs {
		switch dueMilli, _ := strconv.ParseFloat(job[2], 64); job[0] {
		case "running":
			o.Running = "a pg-boss job is running"
		case "next":
			o.noteTime(timeOf(dueMilli))
		default:
			o.noteOverdue(app.PGBoss, job[1])
		}
	}
	rules, err := query(fmt.Sprintf("SELECT DISTINCT left(cron, %d), left(timezone, 100) FROM %s.schedule", maxRuleBytes+1, schema), 2, maxRules)
	for _, rule := range rules {
		if due := nextOfBossRule(rule[0], rule[1], time.Now()); due.IsZero() {
			o.Unforeseen = fmt.Sprintf("the node cannot tell when the pg-boss schedule %.60q in the zone %.40q is due", rule[0], rule[1])
		} else {
			o.noteTime(due)
		}
	}
	return err
}

// nextOfBossRule returns zero for what the two parsers might read differently. A time may have just passed.
func nextOfBossRule(rule, zoneName string, now time.Time) time.Time {
	fields, zone := strings.Fields(rule), parseZone(zoneName)
	if zoneName == "" || zone == nil || zone == time.Local || len(fields) == 0 || len(rule) > maxRuleBytes || strings.Contains(rule, "=") || //nolint:gosmopolitan // the node's is not the app's
		strings.Contains(fields[len(fields)-1], "/") { // its week ends with a second Sunday, which a step can meet
		return time.Time{}
	}
	if len(fields) == 5 {
		fields = slices.Insert(fields, 0, "0")
	}
	if len(fields) == 6 {
		fields = []string{fields[0], app.WithSundayAsZero(strings.Join(fields[1:], " "))}
	}
	parsed, _ := ruleParser.Parse(strings.Join(fields, " "))
	schedule, ok := parsed.(*cron.SpecSchedule)
	if !ok || min(schedule.Second, schedule.Minute, schedule.Hour, schedule.Dom, schedule.Month, schedule.Dow) == 0 {
		return time.Time{}
	}
	schedule.Location = zone
	due := schedule.Next(now.Add(-bossWindow))
	if due.IsZero() {
		return due
	}
	if _, change := now.Add(-clockChange).In(zone).ZoneBounds(); !change.IsZero() && change.Before(due) {
		return change
	}
	return due.Add(time.Second) // or its reckoning of the clocks' skew could have it look too early
}
