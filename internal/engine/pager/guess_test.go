package pager

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAGuessTakesTheStartOfEachStretchOfObjects(t *testing.T) {
	objects, text := bytes.Repeat([]byte("pointr\x00\x00"), pageSize/8), bytes.Repeat([]byte("t"), pageSize)
	count := func(objectsEvery uint64, ranges ...pageRange) *census {
		c := &census{}
		for _, r := range ranges {
			for page := r.Start; page < r.End; page++ {
				c.note(page, map[bool][]byte{true: objects, false: text}[page%objectsEvery == 0])
			}
		}
		return c
	}
	short, long := between(160, 192), between(1600, 9600)
	require.Equal(t, [][]pageRange{{short, between(1600, 1700)}, nil, {between(1600, 1700)}},
		guess([]*census{count(1, short, long), count(4, long), count(1, long)}, 232))
	require.Equal(t, [][]pageRange{{short, long}}, guess([]*census{count(1, short, long)}, 1<<20))
	require.Equal(t, [][]pageRange{nil}, guess([]*census{count(1, short, long)}, groupPages), "too many stretches for any to be of use")
}
