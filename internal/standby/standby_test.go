package standby

import (
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/host"
	"tidewell/internal/image"
)

func TestTheAppsImageIsCopiedLast(t *testing.T) {
	sealed := host.Sealed{Parts: map[app.Part]host.SealedPart{}}
	for _, part := range app.Parts {
		sealed.Parts[part] = host.SealedPart{Image: image.Ref{Name: string(part)}}
	}
	for range 20 { // a map's order differs each time
		var order []app.Part
		require.NoError(t, eachImage("shop", sealed, "copy", func(name imageName) error {
			order = append(order, name.Part)
			return nil
		}))
		require.ElementsMatch(t, app.Parts, order)
		require.Equal(t, app.Web, order[len(order)-1])
	}
}
