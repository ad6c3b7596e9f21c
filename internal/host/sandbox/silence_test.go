package sandbox

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAServerIsSilentOnlyIfThatIsSure(t *testing.T) {
	for _, ending := range []string{"open", "closed", "reset"} {
		n, listener := narrowListener(t)
		require.True(t, n.WasSilent(testPort, timeWait/2))
		client, err := n.Dial(t.Context(), testPort)
		require.NoError(t, err)
		server, err := listener.Accept()
		require.NoError(t, err)
		closeBoth := func() { _, _ = client.Close(), server.Close() }
		t.Cleanup(closeBoth)
		_, err = server.Write([]byte{1})
		require.NoError(t, err)
		_, err = client.Read([]byte{0})
		require.NoError(t, err)
		if ending == "reset" {
			require.NoError(t, client.SetLinger(0))
		}
		if ending != "open" {
			closeBoth()
		}

		require.False(t, n.WasSilent(testPort, timeWait/2), ending)
		if ending != "reset" {
			require.True(t, n.WasSilent(testPort+1, timeWait/2), ending)
			require.Eventually(t, func() bool { return n.WasSilent(testPort, 50*time.Millisecond) }, timeWait/2, 10*time.Millisecond, ending)
		}
	}
}
