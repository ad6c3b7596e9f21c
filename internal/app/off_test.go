package app

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestJobsStayDurableWhileTheirWorkersAreOff(t *testing.T) {
	release := Release{Workers: []Worker{{Name: "mailer"}}}.WithOff(Working)
	require.True(t, release.WantsDurableCache())
	release.Redis = RedisVolatile
	require.False(t, release.WantsDurableCache())
}
