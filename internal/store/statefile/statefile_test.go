package statefile

import (
	"bytes"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

const format Format = "test 1"

func TestEveryDamageIsNoticed(t *testing.T) {
	want := map[string]string{"key": "not \xff UTF-8"}
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, format.Save(path, want))
	var got map[string]string
	require.NoError(t, format.Load(path, &got))
	require.Equal(t, want, got)

	content, err := format.Encode(want)
	require.NoError(t, err)
	for i := range content {
		flipped := bytes.Clone(content)
		flipped[i] ^= 4
		require.ErrorIs(t, format.Decode(bytes.NewReader(flipped), &got), ErrDamaged)
		require.ErrorIs(t, format.Decode(bytes.NewReader(content[:i]), &got), ErrDamaged)
	}
}

func FuzzDecode(f *testing.F) {
	seed, _ := format.Encode([]string{"a"})
	f.Add(seed)
	f.Fuzz(func(t *testing.T, content []byte) {
		if err := format.Decode(bytes.NewReader(content), new([]string)); err != nil {
			require.ErrorIs(t, err, ErrDamaged)
		}
	})
}
