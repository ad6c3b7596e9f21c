package proxy

import (
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"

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
