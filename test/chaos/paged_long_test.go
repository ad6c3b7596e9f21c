//go:build long

package chaos_test

import (
	"testing"

	"tidewell/test/harness"
)

// The witness is small, so the other runs mostly load it whole.
func TestPromisesHoldWhilePartsArePaged(t *testing.T) {
	t.Parallel()
	requirePromisesWith(t, harness.Paged, "--nodes 4 --chores-every 0", "kill,pause,partition,power-loss,slow-disk,bad-sectors")
}
