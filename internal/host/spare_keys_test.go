package host

import (
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
)

// The cache runs once more after its image, to write its keys. Here a tunnel's write arrives between the two.
func TestNoTunnelIsAnsweredBetweenACachesImageAndItsKeys(t *testing.T) {
	t.Parallel()
	for name, wakeFrom := range map[string]func(SealedPart) SealedPart{
		"image": func(part SealedPart) SealedPart { return part },
		"keys":  SealedPart.WithoutProcess,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newStack(t, newHost(t, Options{}), "testdata/puppet")
			var tunnel net.Conn
			s.spec.SparesKeys = func() bool {
				_, _ = io.WriteString(tunnel, "INCR count\r\n")
				return true
			}
			s.restart()
			tunnel, err := s.Dial(s.context(), app.Cache)
			require.NoError(t, err)
			defer tunnel.Close()
			require.NoError(t, tunnel.SetDeadline(time.Now().Add(patience)))
			_, err = io.WriteString(tunnel, "INCR count\r\n")
			require.NoError(t, err)
			var seen int
			_, err = fmt.Fscanf(tunnel, ":%d\n", &seen)
			require.NoError(t, err)

			cache := s.seal().Parts[app.Cache]
			require.False(t, cache.SpareData.IsZero())
			_, _ = fmt.Fscanf(tunnel, ":%d\n", &seen) // it need not be answered
			s.spec.Sealed.Parts[app.Cache] = wakeFrom(cache)
			s.restart()
			count, err := s.redis("GET", "count").Int()
			require.NoError(t, err)
			require.GreaterOrEqual(t, count, seen, "the cache went back")
		})
	}
}
