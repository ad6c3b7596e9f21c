package client

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"
)

type interrupter func()

func (interrupt interrupter) Write(p []byte) (int, error) {
	interrupt()
	return len(p), nil
}

func TestAnInterruptedClientDoesNotBlameTheNode(t *testing.T) {
	for _, answers := range []bool{false, true} {
		for want, call := range map[string]func(context.Context, *Client, io.Writer) error{
			"^interrupted during the build, so the app was not changed": func(ctx context.Context, c *Client, out io.Writer) error {
				_, err := c.Build(ctx, "shop", Build{}, out)
				return err
			},
			"^interrupted .* may or may not have taken effect": func(ctx context.Context, c *Client, out io.Writer) error {
				_, err := c.watch(ctx, http.MethodPost, appPath("shop", "/releases"), Change{}, out)
				return err
			},
		} {
			ctx, interrupt := context.WithCancel(t.Context())
			node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if _, _ = io.Copy(io.Discard, r.Body); answers {
					_ = cbor.NewEncoder(w).Encode(Event{Stdout: []byte("working")})
					_ = http.NewResponseController(w).Flush()
				} else {
					interrupt()
				}
				<-r.Context().Done()
			}))
			err := call(ctx, New(node.Listener.Addr().String(), "token"), interrupter(interrupt))
			node.Close()
			require.Regexp(t, want, err)
		}
	}
}
