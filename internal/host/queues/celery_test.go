package queues

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSchedulersWithRulesInMemoryAreKnownByTheirCommands(t *testing.T) {
	for command, schedules := range map[string]bool{
		"python -m celery -A x beat": true, "/bin/celery -A x worker -B -l info": true, "celery worker --beat": true, "[celery beat] -A x": true, "python /bin/rq cron rules.py": true, "manage.py rqcron rules": true,
		"celery worker --without-heartbeat": false, "celery -A beats worker": false, "rq worker cron": false,
	} {
		title := strings.ReplaceAll(command, " ", "\x00") + "\x00"
		require.Equal(t, schedules, celeryBeat.MatchString(title) || rqCron.MatchString(title), command)
	}
}

func TestBeatsSettingsCountByEachOfTheirNames(t *testing.T) {
	for text, has := range map[string]bool{
		`{"beat_schedule": {"a": 1}}`: true, `{"CELERYBEAT_SCHEDULE": {"a": 1}}`: true, `{"CELERY_BEAT_SCHEDULER": "own"}`: true,
		`{"beat_schedule": {}, "beat_schedule_filename": "x"}`: false,
	} {
		var settings beatSettings
		require.NoError(t, json.Unmarshal([]byte(text), &settings))
		require.Equal(t, has, settings.hasRules(), text)
	}
}
