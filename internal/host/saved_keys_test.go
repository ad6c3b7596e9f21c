package host

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/engine/image"
)

func TestANodeThatCannotTryItsRedisDoesNotVouchForSavedKeys(t *testing.T) {
	var h Host
	h.opts.Programs.RedisServer = filepath.Join(t.TempDir(), "being-replaced")
	sealed := Sealed{Parts: map[app.Part]image.SealedPart{app.Cache: {DataFormat: "REDIS0012"}}}
	require.False(t, h.CanOpen("shop.1", sealed))
	require.True(t, h.Has("shop.1", sealed), "it must still pass its own copy on")
}
