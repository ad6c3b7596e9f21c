package app

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWaysToNameAPoint(t *testing.T) {
	noon := time.Date(2030, 1, 31, 12, 0, 0, 0, time.UTC)
	for text, age := range map[string]time.Duration{
		"10m": 10 * time.Minute, "1d12h": 36 * time.Hour, "2d": 2 * day, "2030-01-31": 12 * time.Hour, "2030-01-31 11:00": time.Hour,
		"2030-01-31T11:59:59.5Z": time.Second / 2, "2030-01-31T12:00+02:00": 2 * time.Hour,
	} {
		require.Equal(t, age, noon.Sub(ParseMoment(text, noon).Time), text)
		require.Error(t, CheckLabel(text))
	}
	require.Equal(t, Moment{ID: 42}, ParseMoment("42", noon))
	for _, label := range []string{"v2", "before import", "1d2e3f4", "größe"} {
		require.NoError(t, CheckLabel(label))
	}
}

func FuzzALabelThatIsAcceptedCanBeNamed(f *testing.F) {
	f.Add("7d")
	f.Fuzz(func(t *testing.T, text string) {
		if CheckLabel(text) == nil {
			require.Equal(t, Moment{Label: text}, ParseMoment(text, time.Now()))
		}
	})
}
