package compressed

import (
	"bytes"
	"encoding/hex"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCompressedDumpsAreReadWholeOrNotAtAll(t *testing.T) {
	read := func(packed []byte) (string, error) {
		r, err := Read(bytes.NewReader(packed))
		if err != nil {
			return "", err
		}
		text, err := io.ReadAll(r)
		return string(text), err
	}
	for program, output := range map[string]string{ // of echo 'SELECT 1;' | program
		"gzip":        "1f8b08000000000000030b76f571750e5130b4e602007fa90e500a000000",
		"bzip2":       "425a6839314159265359be37c6e50000045e000010400020080a040c002000220686d420c98842ce65b3c5dc914e14242f8df1b940",
		"xz":          "fd377a585a000004e6d6b4460200210116000000742fe5a301000953454c45435420313b0a00000028b72a3e1ddbca880001220a151ae1671fb6f37d010000000004595a",
		"zstd":        "28b52ffd045851000053454c45435420313b0ae329b157",
		"lz4":         "04224d186440a70a00008053454c45435420313b0a00000000d80e6998",
		"gzip | zstd": "28b52ffd0458f100001f8b08000000000000030b76f571750e5130b4e602007fa90e500a00000046f8eddc",
	} {
		packed, err := hex.DecodeString(output)
		require.NoError(t, err)
		text, err := read(packed)
		require.NoError(t, err, program)
		require.Equal(t, "SELECT 1;\n", text, program)
		_, err = read(packed[:len(packed)-2])
		require.Error(t, err, program)
	}
}
