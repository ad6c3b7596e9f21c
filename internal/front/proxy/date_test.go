package proxy_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestADateFromBeforeTheSleepIsRenewed(t *testing.T) {
	everyWay(t, func(t *testing.T, start func(http.HandlerFunc) *rig) {
		now := time.Now().Truncate(time.Second)
		yesterday := now.Add(-24 * time.Hour)
		for name, test := range map[string]struct {
			awake     time.Duration // negative if the request waited for the wake
			age       []string
			isRenewed bool
		}{
			"at a wake":    {awake: -time.Hour, isRenewed: true},
			"from a cache": {awake: -time.Hour, age: []string{"86400"}},
			"long after":   {awake: time.Minute},
		} {
			r := start(func(w http.ResponseWriter, _ *http.Request) {
				w.Header()["Date"], w.Header()["Age"] = []string{yesterday.UTC().Format(http.TimeFormat)}, test.age
			})
			r.cameUp = now.Add(-test.awake)
			resp, _ := r.do(r.request(http.MethodGet, "/", nil))
			date, err := http.ParseTime(resp.Header.Get("Date"))
			require.NoError(t, err, name)
			require.Equal(t, test.isRenewed, !date.Before(now), name)
			require.Equal(t, !test.isRenewed, date.Equal(yesterday), name)
		}
	})
}
