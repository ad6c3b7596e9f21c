package schedulers

import (
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
)

func TestALoadShedderThatGoesByTheClockKeepsItsAppAwake(t *testing.T) {
	files := fstest.MapFS{"package.json": {Data: []byte(`{"dependencies": {"toobusy-js": "0.5", "@fastify/under-pressure": "9"}}`)}}
	release := app.Release{Schedulers: In(files, ".", false)}
	require.Regexp(t, "^it depends on toobusy-js, .*overload.*--sleep-anyway", release.WhyAwake())
	release.SleepAnyway = true
	require.False(t, release.StaysAwake())
}
