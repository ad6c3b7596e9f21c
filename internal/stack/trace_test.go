package stack

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/host"
)

func TestARequestThatASuccessorOvertakesIsNoColdStart(t *testing.T) {
	asked := time.Now()
	for relieved, want := range map[bool]string{false: "cold", true: ""} {
		wake := Wake{Parts: map[app.Part]host.PartStatus{app.Web: {Origin: host.FromBoot, Ready: asked.Add(time.Millisecond), Relieved: relieved}}}
		origin, _ := wake.headers(asked)
		require.Equal(t, want, origin)
	}
}
