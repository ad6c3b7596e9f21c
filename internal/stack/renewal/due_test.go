package renewal

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
)

func TestWhatIsDueWhen(t *testing.T) {
	const day = 24 * time.Hour
	now, periods := time.Now(), Periods{Within: day, ServersWithin: 30 * day}
	old := func(by time.Duration) age { return age{noticed: now.Add(-by), since: now.Add(-by)} }
	type parts = map[app.Part]age
	for name, test := range map[string]struct {
		waiting
		awake bool
		want  step
	}{
		"an update that may not have ended":  {waiting{parts: parts{app.Web: old(time.Hour)}}, false, nothing},
		"a sleeping app":                     {waiting{parts: parts{app.Web: old(day / 2)}}, false, stopParts},
		"a sleeping server":                  {waiting{parts: parts{app.DB: old(day / 2)}}, false, stopParts},
		"an app that may yet sleep":          {waiting{parts: parts{app.Web: old(day / 2)}}, true, nothing},
		"a busy app":                         {waiting{parts: parts{app.Web: old(day), app.DB: old(day), app.Cache: old(day)}}, true, replaceApp},
		"busy servers":                       {waiting{parts: parts{app.DB: old(22 * day), app.Cache: old(day)}}, true, nothing},
		"a server whose time is up":          {waiting{parts: parts{app.Web: old(day), app.DB: old(26 * day)}}, true, stopParts},
		"one that has just moved here":       {waiting{parts: parts{app.DB: {noticed: now, since: now.Add(-26 * day)}}}, true, nothing},
		"one that moved here yesterday":      {waiting{parts: parts{app.DB: {noticed: now.Add(-day), since: now.Add(-26 * day)}}}, true, stopParts},
		"a cache that must become durable":   {waiting{parts: parts{app.Cache: old(day)}, cacheMustChange: true}, true, stopParts},
		"a sleeper between two visits":       {waiting{parts: parts{app.Web: old(day / 2), app.DB: old(day / 2)}, used: now.Add(-9 * time.Minute)}, false, nothing},
		"one that is never left for long":    {waiting{parts: parts{app.Web: old(day), app.DB: old(day)}, used: now.Add(-time.Minute)}, false, replaceApp},
		"its servers, when their time is up": {waiting{parts: parts{app.DB: old(26 * day)}, used: now.Add(-time.Minute)}, false, stopParts},
		"one that has been left alone":       {waiting{parts: parts{app.DB: old(day / 2)}, used: now.Add(-11 * time.Minute)}, false, stopParts},
		"a renewal that has just failed":     {waiting{parts: parts{app.Web: old(day)}, retry: now.Add(time.Minute)}, true, nothing},
	} {
		for i := range 100 {
			require.Equal(t, test.want, periods.next(app.ID(fmt.Sprint("shop.", i)), test.waiting, test.awake, now), name)
		}
	}
}
