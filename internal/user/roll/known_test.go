package roll

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"tidewell/internal/known"
)

func TestARollAwaitsTheOutcomeOfABootAtItsEnd(t *testing.T) {
	inFleet(t, func(f *fleet) {
		f.looking = func() { // the last node is back after 32 s
			if ordered := f.members[5].ordered; !ordered.IsZero() && time.Since(ordered) > 35*time.Second {
				f.members[0].next.Failing = []string{"shop"}
			}
		}
		_, err := f.roll(Plan{})
		known.Bug(t, "roll-ends-before-boot-fails", func(t known.T) { assert.ErrorContains(t, err, "shop") })
	})
}
