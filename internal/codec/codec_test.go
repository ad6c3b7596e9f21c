package codec_test

import (
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"tidewell/internal/codec"
)

func TestWhatEncodesDecodes(t *testing.T) {
	written := make([]string, 200_000)
	written[0] = "caf\xe9"
	data, err := cbor.Marshal(written)
	require.NoError(t, err)
	var read []string
	require.NoError(t, codec.Decode(data, &read))
	require.Equal(t, written, read)
	require.Error(t, codec.Decode(data[:100], &read), "a length beyond the input")
}
