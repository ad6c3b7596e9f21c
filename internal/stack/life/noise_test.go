package life

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const afterNoise = 3 * time.Second

func servingNoise(t *testing.T, kind Kind) *script {
	s := serving(t, kind)
	s.on(IdleSet{Epoch: 1, Idle: time.Minute, AfterNoise: afterNoise}, "")
	return s
}

func (s *script) visit(id VisitID, isNoise bool) {
	s.step(Arrived{Visit: id})
	s.step(Left{Visit: id, Noise: isNoise})
}

func (s *script) savesAfterNoise() bool {
	return s.Step(s.at, Finished{Task: s.task})[0].(Save).AfterNoise
}

func TestAWakeForNoiseOrAHealthCheckEndsSoon(t *testing.T) {
	for kind, left := range map[Kind]Left{Request: {Visit: 1, Noise: true}, HealthCheck: {Visit: 1}} {
		s := servingNoise(t, kind)
		s.after(time.Second, "")
		s.on(left, "")
		s.after(afterNoise, "TakeTurn")
		require.True(t, s.savesAfterNoise())
	}
}

func TestNoiseNeitherShortensNorRenewsAVisitorsTime(t *testing.T) {
	s := servingNoise(t, Request)
	s.on(Left{Visit: 1, Noise: true}, "")
	s.visit(2, false)
	s.after(time.Second, "")
	s.visit(3, true)
	s.after(58*time.Second, "")
	s.visit(4, true)
	s.after(afterNoise, "TakeTurn")
	require.False(t, s.savesAfterNoise())
}

func TestNoiseThatLeavesWorkBehindCountsAsAVisitor(t *testing.T) {
	s := servingNoise(t, Request)
	s.on(Left{Visit: 1, Noise: true}, "")
	s.after(afterNoise, "TakeTurn")
	s.finish(Busy("it works"), "Cancel")
	s.after(time.Minute, "TakeTurn")
	require.False(t, s.savesAfterNoise())
}

func TestNoiseThatCancelsASaveIsStillNoise(t *testing.T) {
	s := servingNoise(t, Request)
	s.on(Left{Visit: 1, Noise: true}, "")
	s.after(afterNoise, "TakeTurn")
	s.finish(nil, "Save")
	s.on(Arrived{Visit: 2}, "Cancel, 2 awaits thaw")
	s.finish(nil, "Thaw")
	s.finish(nil, "2 enters")
	s.on(Left{Visit: 2, Noise: true}, "")
	s.after(maxRecheck, "TakeTurn")
	require.True(t, s.savesAfterNoise())
}
