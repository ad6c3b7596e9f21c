package upstream

import (
	"bytes"
	"io"
	"testing"
	"testing/iotest"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func FuzzARequestCannotHideByComingSlowly(f *testing.F) {
	for _, seed := range []string{"GET /", "\r\n\xa0get hTTps:", "GE", "a b c", ""} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		var verdicts []bool
		passed, err := io.ReadAll(judgeOpening(iotest.OneByteReader(bytes.NewReader(body)), func(is bool) { verdicts = append(verdicts, is) }))
		require.NoError(t, err)
		require.Equal(t, string(body), string(passed))
		require.Len(t, verdicts, 1)
		require.True(t, verdicts[0] || !matches(requestStart, body))
	})
}

func TestAHeadDoesNotWaitForeverForItsBody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		body, client := io.Pipe()
		defer client.Close()
		verdict := make(chan bool)
		go judgeOpening(body, func(isRequest bool) { verdict <- isRequest })
		require.True(t, <-verdict, "what comes later may be a request")
	})
}
