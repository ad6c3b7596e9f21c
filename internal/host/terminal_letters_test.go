package host

import (
	"bufio"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestATerminalErasesAWholeLetter(t *testing.T) {
	own, tenants, err := openTerminal(0)
	require.NoError(t, err)
	defer own.Close()
	defer tenants.Close()
	_, err = own.WriteString("café\x7fe 日\x7f\n")
	require.NoError(t, err)
	line, err := bufio.NewReader(tenants).ReadString('\n')
	require.NoError(t, err)
	require.Equal(t, "cafe \n", line)
}
