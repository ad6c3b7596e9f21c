package api

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/front/client"
)

const testPatience = 5 * time.Second

// runBeside runs work as a command, whose end it reports.
func runBeside(t *testing.T, stdin io.Reader, stdout io.Writer, work func(streams) error) (ended <-chan error, run func() error) {
	result := make(chan error, 1)
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if caller, err := switchToStream(w); err == nil {
			converse(t.Context(), caller, testPatience, func(_ context.Context, s streams) (client.End, error) {
				err := work(s)
				result <- err
				return client.End{}, err
			})
		}
	}))
	t.Cleanup(node.Close)
	return result, func() error {
		_, err := client.New(node.Listener.Addr().String(), "token").Run(t.Context(), "shop", client.Command{Argv: []string{"cat"}}, stdin, stdout, nil)
		return err
	}
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }

func TestASlowReaderGetsAllOfACommandsOutput(t *testing.T) {
	t.Parallel()
	text := make([]byte, 64<<20)
	for name, stdin := range map[string]io.Reader{"with no input": nil, "behind its own input": bytes.NewReader(text)} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			got, began := 0, time.Now()
			_, run := runBeside(t, stdin, writerFunc(func(p []byte) (int, error) {
				if got += len(p); time.Since(began) < 2*testPatience {
					time.Sleep(time.Duration(len(p)) * time.Second / 40_000)
				}
				return len(p), nil
			}), func(s streams) error {
				if stdin == nil {
					s.in = bytes.NewReader(text)
				}
				_, err := io.Copy(s.out, s.in)
				return err
			})
			require.NoError(t, run())
			require.Equal(t, len(text), got)
		})
	}
}

func TestACommandDiesIfItsOutputIsLeftUnread(t *testing.T) {
	t.Parallel()
	ended, run := runBeside(t, nil, writerFunc(func([]byte) (int, error) {
		<-t.Context().Done()
		return 0, io.ErrClosedPipe
	}), func(s streams) error {
		_, err := s.out.Write(make([]byte, 64<<20))
		return err
	})
	go run() //nolint:errcheck // it fails as the test ends
	select {
	case err := <-ended:
		require.Error(t, err)
	case <-time.After(time.Minute):
		require.Fail(t, "the command still runs")
	}
}
