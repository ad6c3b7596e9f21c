package bundle

import (
	"bytes"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
)

func FuzzFramesAreFoundWhereTheyWereCut(f *testing.F) {
	f.Add([]byte("a|bcd|"), uint16(1))
	f.Add([]byte("\x00|text and more text"), uint16(65535))
	f.Add([]byte("\x28\xb5\x2f\xfd\x04\x00\x01"), uint16(9))
	f.Fuzz(func(t *testing.T, text []byte, repeats uint16) {
		if lengths, err := frameLengths(bytes.NewReader(text)); err == nil {
			left := int64(len(text))
			for _, length := range lengths {
				left -= length
			}
			require.Zero(t, left)
		}
		var stream bytes.Buffer
		encoder, err := zstd.NewWriter(&stream)
		require.NoError(t, err)
		var want []int64
		for _, piece := range bytes.SplitN(text[:min(len(text), 64)], []byte("|"), 4) {
			before := stream.Len()
			_, err := encoder.Write(bytes.Repeat(piece, 4*int(repeats)))
			require.NoError(t, err)
			if require.NoError(t, (&frames{encoder, &stream}).cut()); stream.Len() > before {
				want = append(want, int64(stream.Len()-before))
			}
		}
		got, err := frameLengths(&stream)
		require.NoError(t, err)
		require.Equal(t, want, got)
	})
}
