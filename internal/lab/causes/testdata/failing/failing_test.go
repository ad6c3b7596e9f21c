package failing

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"tidewell/internal/known"
)

func TestPasses(t *testing.T) { t.Log("chatter") }

func TestAsserts(t *testing.T) {
	t.Run("inner", func(t *testing.T) {
		t.Log("chatter")
		known.Race(t, "tests-fail-under-load", func(t known.T) { assert.Fail(t, "an open bug") })
		assert.Fail(t, "the real cause")
		t.Log("chatter")
	})
}

func TestSaysSo(t *testing.T) { t.Error("in plain words") }

func TestPanics(*testing.T) { panic("out of range") }
