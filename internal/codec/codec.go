// Package codec decodes the CBOR that this program has encoded.
//
// The library's default decoder refuses text that is not UTF-8 and lists of more
// than 131,072 elements. Its encoder writes both, so what was stored or sent
// could not be read back.
package codec

import (
	"math"

	"github.com/fxamacker/cbor/v2"
)

// The options are constant and valid, so this cannot fail.
var mode, _ = cbor.DecOptions{MaxArrayElements: math.MaxInt32, MaxMapPairs: math.MaxInt32, UTF8: cbor.UTF8DecodeInvalid}.DecMode()

// Decode reads data into value. It checks every length against data before it
// allocates, so the caller bounds its memory by bounding data.
func Decode(data []byte, value any) error { return mode.Unmarshal(data, value) }

// DecodeFirst is Decode for data that may go on after the value.
func DecodeFirst(data []byte, value any) (rest []byte, _ error) {
	return mode.UnmarshalFirst(data, value)
}
