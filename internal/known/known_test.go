package known

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type verdict struct{ failure, log string }

func (v *verdict) Helper()                           {}
func (v *verdict) Errorf(format string, args ...any) { v.failure += fmt.Sprintf(format, args...) }
func (v *verdict) Logf(format string, args ...any)   { v.log += fmt.Sprintf(format, args...) }

func TestAFailureIsExpectedAndLogged(t *testing.T) {
	for _, mark := range []func(Test, string, func(T)){Bug, Race} {
		v := &verdict{}
		mark(v, "lost-row", func(inner T) {
			require.Fail(inner, "a row is missing")
			t.Error("the check went on after require")
		})
		assert.Empty(t, v.failure)
		assert.Contains(t, v.log, "lost-row")
		assert.Contains(t, v.log, "a row is missing")
	}
}

func TestOnlyARaceMayPass(t *testing.T) {
	bug, race := &verdict{}, &verdict{}
	Bug(bug, "lost-row", func(T) {})
	Race(race, "lost-row", func(T) {})
	assert.Contains(t, bug.failure, "has gone")
	assert.Empty(t, race.failure)
	assert.Contains(t, race.log, "did not show")
}

func TestAPanicIsNoExpectedFailure(t *testing.T) {
	assert.PanicsWithValue(t, "broken", func() { Bug(&verdict{}, "lost-row", func(T) { panic("broken") }) })
}
