//go:build long

package duplex

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The kernel lets a blocked write go on only once a third of its buffer is free, which takes this reader minutes.
func TestASlowReaderGetsAllTheLastWordsForAsLongAsItReads(t *testing.T) {
	t.Parallel()
	const size = 16 << 20
	toLeaver, leaver := connected(t)
	toReader, reader := connected(t)
	require.NoError(t, leaver.SetLinger(0))
	require.NoError(t, leaver.Close())
	require.NoError(t, reader.SetReadBuffer(64<<10))
	require.NoError(t, reader.SetDeadline(time.Now().Add(5*HalfOpenTime)))
	go Splice(t.Context(), Stream{toReader, toReader}, Stream{toLeaver, bytes.NewReader(make([]byte, size))})
	_, err := reader.Write([]byte("ping"))
	require.NoError(t, err)

	require.EqualValues(t, size, readSlowly(reader))
}

// The second node takes nothing for as long as its own write is blocked.
func TestASlowReaderBehindASecondNodeGetsAllTheLastWords(t *testing.T) {
	t.Parallel()
	const size = 64 << 20
	toLeaver, leaver := connected(t)
	toSecond, toFirst := connected(t)
	toReader, reader := connected(t)
	require.NoError(t, leaver.SetLinger(0))
	require.NoError(t, leaver.Close())
	require.NoError(t, toFirst.SetDeadline(time.Time{}))
	require.NoError(t, reader.SetDeadline(time.Now().Add(5*HalfOpenTime)))
	go Splice(t.Context(), Stream{toSecond, toSecond}, Stream{toLeaver, bytes.NewReader(make([]byte, size))})
	go Splice(t.Context(), Stream{toReader, toReader}, Stream{toFirst, toFirst})
	_, err := reader.Write([]byte("ping"))
	require.NoError(t, err)

	require.EqualValues(t, size, readSlowly(reader))
}

// readSlowly takes 8 KiB a second for longer than HalfOpenTime, and then the rest.
func readSlowly(reader io.Reader) (heard int64) {
	for began := time.Now(); time.Since(began) < HalfOpenTime*5/4; time.Sleep(time.Second) {
		n, _ := io.CopyN(io.Discard, reader, 8<<10)
		heard += n
	}
	rest, _ := io.Copy(io.Discard, reader)
	return heard + rest
}
