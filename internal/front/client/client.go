// Package client is the typed client of a node's API, and defines what goes over it.
//
// Every call may go to any node. Short calls are JSON over HTTP. Calls that produce
// output as they run answer with a sequence of CBOR Events, whose last says how
// they ended, so that a cut connection is never taken for success.
package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"tidewell/internal/app"
)

// Client calls one node. It is safe for concurrent use.
type Client struct {
	base, token  string
	owner        string // see OwnerHeader
	http         *http.Client
	answeredUnix atomic.Int64
}

// New returns a client of the node at addr, which is host:port or a URL.
func New(addr, token string) *Client {
	if !strings.Contains(addr, "://") {
		addr = "http://" + addr
	}
	return &Client{base: strings.TrimRight(addr, "/") + "/v1", token: token, http: &http.Client{
		// A redirect would repeat the method on another route.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		Transport: &http.Transport{
			DialContext:           (&net.Dialer{Timeout: 5 * time.Second}).DialContext,
			MaxIdleConnsPerHost:   64,
			IdleConnTimeout:       30 * time.Second,
			ExpectContinueTimeout: 5 * time.Second,
		},
	}}
}

// Close drops the client's idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// Error is a refusal or a failure reported by a node.
type Error struct {
	Status  int    `cbor:"1,keyasint" json:"-"` // an HTTP status
	Message string `cbor:"2,keyasint" json:"error"`
}

func (e *Error) Error() string { return e.Message }

func appPath(name, rest string) string { return "/apps/" + url.PathEscape(name) + rest }

// CheckPath refuses a decoded path with a step that a server, or a proxy before it, would resolve into another route.
func CheckPath(path string) error {
	for step := range strings.SplitSeq(strings.TrimPrefix(path, "/"), "/") {
		if step == "" || step == "." || step == ".." {
			return fmt.Errorf("bad name %q: check for a variable that is not set", step)
		}
	}
	return nil
}

func (c *Client) newRequest(ctx context.Context, method, path string, body io.Reader) (*http.Request, error) {
	if strings.ContainsAny(c.base, "?#") {
		return nil, errors.New("bad API address: give host:port, or a URL with no ? or #")
	}
	if rest, ok := strings.CutPrefix(path, "/apps/"); ok {
		escaped, _, _ := strings.Cut(rest, "/")
		name, _ := url.PathUnescape(escaped)
		if err := app.CheckName(name); err != nil {
			return nil, err
		}
	}
	req, err := http.NewRequestWithContext(ctx, method, c.base+path, body)
	if err != nil {
		return nil, fmt.Errorf("bad API address: %w", err)
	}
	if err := CheckPath(req.URL.Path); err != nil {
		return nil, err
	}
	req.Header.Set("Authorization", "Bearer "+c.token)
	if c.owner != "" {
		req.Header.Set(OwnerHeader, c.owner)
	}
	return req, nil
}

// do returns the response if it is a success, and otherwise an error.
func (c *Client) do(req *http.Request) (*http.Response, error) {
	var connected atomic.Bool
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connected.Store(true) }}
	resp, err := c.http.Do(req.WithContext(httptrace.WithClientTrace(req.Context(), trace)))
	if err != nil && connected.Load() && req.Method != http.MethodGet {
		return nil, noteInterrupt(req.Context(), &streamLost{cause: errors.Unwrap(err)})
	} else if err != nil {
		return nil, fmt.Errorf("call the node at %s (is it running, and is this its --api address?): %w", req.URL.Host, errors.Unwrap(err))
	}
	if c.answeredUnix.Store(time.Now().Unix()); resp.StatusCode < 300 {
		return resp, nil
	}
	defer resp.Body.Close()
	reported := &Error{Status: resp.StatusCode}
	if json.NewDecoder(io.LimitReader(resp.Body, 1<<20)).Decode(reported) != nil || reported.Message == "" {
		reported.Message = fmt.Sprintf("%s answered %s: check that this is a node's --api address", req.URL.Host, resp.Status)
		switch resp.StatusCode {
		case http.StatusServiceUnavailable: // a node's answer, on all its ports, until it is ready
			reported.Message = fmt.Sprintf("%s answered %s: a node that is still joining its cluster does that, and its log says what it waits for", req.URL.Host, resp.Status)
		case http.StatusNotFound, http.StatusMethodNotAllowed:
			reported.Message += "; if it is, " + upgradeAdvice
		}
	} else if strings.HasPrefix(reported.Message, "json: unknown field") {
		reported.Message += ": " + upgradeAdvice
	}
	return nil, reported
}

// upgradeAdvice explains the refusals of an earlier release, which cannot do that itself.
const upgradeAdvice = "that node or the app's home runs an earlier Tidewell, so upgrade it (see `tidewell nodes`)"

// send makes a request with in, unless it is nil, as its JSON body.
func (c *Client) send(ctx context.Context, method, path string, in any) (*http.Response, error) {
	var body bytes.Buffer
	if in != nil {
		if err := json.NewEncoder(&body).Encode(in); err != nil {
			return nil, fmt.Errorf("encode request: %w", err)
		}
	}
	req, err := c.newRequest(ctx, method, path, &body)
	if err != nil {
		return nil, err
	}
	return c.do(req)
}

// call makes a short call and returns its decoded answer.
func call[Out any](ctx context.Context, c *Client, method, path string, in any) (Out, error) {
	return decode[Out](c.send(ctx, method, path, in))
}

func decode[Out any](resp *http.Response, err error) (out Out, _ error) {
	if err != nil {
		return out, err
	}
	defer resp.Body.Close()
	if err := json.NewDecoder(resp.Body).Decode(&out); err != nil {
		return out, fmt.Errorf("read the node's answer: %w", err)
	}
	return out, nil
}

// watch makes a call that answers with Events, and copies their output to out.
func (c *Client) watch(ctx context.Context, method, path string, in any, out io.Writer) (End, error) {
	resp, err := c.send(ctx, method, path, in)
	if err != nil {
		return End{}, err
	}
	defer resp.Body.Close()
	end, err := ReadEvents(resp.Body, out, out)
	return end, noteInterrupt(ctx, err)
}
