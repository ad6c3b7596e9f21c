package sandbox

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNodesShimHasNoSyntaxThatAnOldNodeRefuses(t *testing.T) {
	require.NotRegexp(t, `\?\.|\?\?|(\|\||&&)=|catch \{|\d_\d|\dn\b`, nodeShim+nextShim+pgShim)
}
