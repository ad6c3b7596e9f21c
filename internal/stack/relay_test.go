package stack

import (
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"tidewell/internal/stack/home"
)

func TestARelaysTermsKeepTheirKeysOnTheWire(t *testing.T) {
	encoded, err := cbor.Marshal(relay{Epoch: 9, Terms: home.Terms{Above: 1, Within: 2, Onward: 3}})
	require.NoError(t, err)
	var fields map[int]any
	require.NoError(t, cbor.Unmarshal(encoded, &fields))
	delete(fields, 1)
	require.Equal(t, map[int]any{2: uint64(9), 3: uint64(1), 4: uint64(2), 5: uint64(3)}, fields)
}
