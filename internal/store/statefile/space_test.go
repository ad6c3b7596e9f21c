package statefile

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"golang.org/x/sys/unix"
)

func TestBlocksThatAreHeldBackAreNoPartOfADisk(t *testing.T) {
	thin := unix.Statfs_t{Bsize: 1 << 30, Blocks: 252, Bfree: 215, Bavail: 7}
	assert.EqualValues(t, 44<<30, usableBytes(&thin))
}
