package requests

import (
	"encoding/json"
	"math/rand/v2"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var noon = time.Date(2027, 1, 10, 12, 0, 0, 0, time.UTC)

func textOf(r Request) string { return strings.TrimSuffix(string(r.appendLine(nil)), "\n") }

func TestALineReadsAsItWasWritten(t *testing.T) {
	for _, r := range []Request{
		{Time: noon, Method: "GET", Host: "shop.example", Path: "/a/b.css", Status: 200, Took: time.Millisecond, BytesIn: 1, BytesOut: 2, Outcome: "forwarded", Wake: "image", UserAgent: "curl/8 (x; 100%)"},
		{Time: noon, Status: 503},
		{Time: noon, Omitted: 7},
	} {
		read, ok := Parse(textOf(r))
		require.True(t, ok)
		assert.Equal(t, r, read)
	}
}

func TestPaths(t *testing.T) {
	for path, want := range map[string]string{
		"/": "/", "//a//": "//a//", "*": "*",
		"/posts/my-2024-trip-to-the-alps/":         "/posts/my-2024-trip-to-the-alps/",
		"/api/v2/getUserProfile":                   "/api/v2/getUserProfile",
		"/orders/12345678901234567890":             "/orders/12345678901234567890",
		"/reset/9f86d081884c7d659a2feaa0c55ad015/": "/reset/9f86***/",
		"/i/123e4567-e89b-12d3-a456-426614174000":  "/i/123e***",
		"/cart;jsessionid=ABC/pay":                 "/cart***/pay",
		"/a b?c%\n\x1b[2J\u202e":                   "/a%20b%3Fc%25%0A%1B[2J%E2%80%AE",
		"/" + strings.Repeat("a", 1000):            "/" + strings.Repeat("a", maxPathBytes-1) + "...",
		strings.Repeat("/", 1000):                  strings.Repeat("/", maxPathBytes) + "...",
	} {
		assert.Equal(t, "GET "+want, ShowRoute("GET "+path))
	}
}

func TestNearlyAllTokensAreHidden(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, alphabet := range []string{"0123456789abcdef", "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_"} {
		shown := 0
		for range 10000 {
			token := make([]byte, 32)
			for i := range token {
				token[i] = alphabet[random.IntN(len(alphabet))]
			}
			if !looksRandom(string(token)) {
				shown++
			}
		}
		assert.Less(t, shown, 10, alphabet)
	}
}

func TestFilter(t *testing.T) {
	line := textOf(Request{Time: noon, Status: 503, Took: time.Second})
	for query, want := range map[string]bool{
		"": true, "status=5xx": true, "status=5XX": true, "status=503": true, "status=404&status=503": true, "status=4xx": false, "status=500": false,
		"slow=1s": true, "slow=1001ms": false, "since=2027-01-10T12:00:00Z": true, "since=2027-01-10T12:00:01Z": false,
	} {
		values, _ := url.ParseQuery(query)
		filter, err := ReadFilter(values)
		require.NoError(t, err)
		filter, err = ReadFilter(filter.Query())
		require.NoError(t, err)
		assert.Equal(t, want, filter.Takes(line), query)
	}
	for _, query := range []string{"status=5", "status=", "status=50x", "slow=-1s", "slow=1", "since=yesterday"} {
		values, _ := url.ParseQuery(query)
		_, err := ReadFilter(values)
		assert.Error(t, err, query)
	}
}

func FuzzAnyTextGivesOneBoundedLine(f *testing.F) {
	f.Add("GET", "/a\n1 2 3", "=cmd\t\x1b[2J\xff")
	f.Add("A VERY LONG METHOD INDEED", strings.Repeat("/;\x00", 500), strings.Repeat("\n", 5000))
	f.Fuzz(func(t *testing.T, method, path, agent string) {
		text := textOf(Request{Time: noon, Status: 200, Method: method, Host: agent, Path: path, UserAgent: agent})
		require.Less(t, len(text), 2048)
		read, ok := Parse(text)
		require.True(t, ok, text)
		require.Equal(t, 200, read.Status)
		require.True(t, strings.HasSuffix(text, read.Path+" "+read.UserAgent) || read.Path == "" || read.UserAgent == "", text)
	})
}

func FuzzParse(f *testing.F) {
	f.Add("1 200 1 0 0 forwarded - GET a / curl")
	f.Add("999999999999999999 2")
	f.Fuzz(func(t *testing.T, text string) {
		r, _ := Parse(text)
		_, err := json.Marshal(r)
		require.NoError(t, err)
	})
}
