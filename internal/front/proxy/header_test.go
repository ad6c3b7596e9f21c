package proxy

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyTrustedProxiesAreBelieved(t *testing.T) {
	trusted := []netip.Prefix{netip.MustParsePrefix("10.1.0.0/16")}
	for client, want := range map[string]http.Header{
		"10.1.2.3:99": {
			"X-Forwarded-For": {"192.0.2.7, 10.1.2.3"}, "X-Forwarded-Proto": {"https"}, "X-Forwarded-Host": {"shop.example"},
			"X-Forwarded-Port": {"443"}, "X-Real-Ip": {"192.0.2.7"},
		},
		"10.2.2.3:99": {
			"X-Forwarded-For": {"10.2.2.3"}, "X-Forwarded-Proto": {"http"}, "X-Forwarded-Host": {"shop.localhost"}, "X-Forwarded-Port": {"80"},
		},
	} {
		r := httptest.NewRequest(http.MethodGet, "http://shop.localhost/", nil)
		r.RemoteAddr, r.Header = client, http.Header{
			"X-Forwarded-For": {"192.0.2.7"}, "X-Forwarded-Proto": {"https"}, "X-Forwarded-Host": {"shop.example"},
			"X-Real-Ip": {"192.0.2.7"}, "Tidewell-Schedule": {"now"},
		}
		prepareRequest(r, trusted)
		require.Equal(t, want, r.Header, client)
	}
}

func TestNoSpellingOfThePlatformsHeadersPasses(t *testing.T) {
	for _, trusted := range [][]netip.Prefix{nil, {netip.MustParsePrefix("0.0.0.0/0")}} {
		for _, mark := range "_.!#$%&'*+^`|~" {
			r := httptest.NewRequest(http.MethodGet, "http://shop.localhost/", nil)
			for _, name := range []string{"Tidewell-Schedule", "X-Real-Ip", "X-Forwarded-For"} {
				r.Header.Set(strings.ReplaceAll(name, "-", string(mark)), "forged")
			}
			require.Empty(t, passedTrailer(r.Header, nil))
			prepareRequest(r, trusted)
			require.NotContains(t, fmt.Sprint(r.Header), "forged")
		}
	}
}

func TestAHugeConnectionHeaderIsReadOnce(t *testing.T) {
	resp := &http.Response{Header: http.Header{"Connection": {strings.Repeat("a,", 250_000) + "Private"}, "Private": {"1"}}}
	for i := range 50_000 {
		resp.Header.Set(fmt.Sprint("H", i), "")
	}
	passed, began := http.Header{}, time.Now()
	copyResponseHeader(passed, resp)
	require.NotContains(t, passed, "Private")
	require.Less(t, time.Since(began), 20*time.Second)
}
