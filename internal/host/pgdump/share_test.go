package pgdump

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzASharedSessionPassesOnOnlyWhatItGot(f *testing.F) {
	f.Add([]byte("Q\x00\x00\x00\x05\x00Z\x00\x00\x00\x05IX\x00\x00\x00\x04"))
	f.Add([]byte("S\x00\x00\x00\x00Z\xff\xff\xff\xff"))
	f.Fuzz(func(t *testing.T, input []byte) {
		var passed bytes.Buffer
		passQueries(&passed, bytes.NewReader(input))
		require.True(t, bytes.HasPrefix(input, passed.Bytes()))
		greeting, _ := readGreeting(bytes.NewReader(input))
		require.True(t, bytes.HasPrefix(input, greeting))
	})
}
