package client

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestNoTypedNameLeadsToAnotherRoute(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		t.Errorf("sent %s %s", r.Method, r.RequestURI)
	}))
	defer server.Close()
	api, ctx := New(server.URL, "token"), t.Context()
	for _, typed := range []string{"", ".", "..", "../..", "a/../..", "/"} {
		for _, err := range []error{
			api.AddDomain(ctx, "shop", typed), api.RemoveDomain(ctx, "shop", typed), api.RemoveDomain(ctx, typed, "a.example"),
			api.Drain(ctx, typed, io.Discard), api.Undrain(ctx, typed), api.PrepareReboot(ctx, typed, io.Discard),
			api.RemoveNode(ctx, typed), api.RevokeToken(ctx, typed), api.Destroy(ctx, typed),
		} {
			require.ErrorContains(t, err, "bad ", typed)
		}
	}
	require.ErrorContains(t, New(server.URL+"/v1/apps/shop?", "token").RevokeToken(ctx, "ci"), "bad API address")
}

func TestARedirectIsNotFollowed(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if assert.Equal(t, "/v1/apps/shop/domains/a.example", r.URL.Path) {
			http.Redirect(w, r, "/v1/apps/shop", http.StatusTemporaryRedirect)
		}
	}))
	defer server.Close()
	require.ErrorContains(t, New(server.URL, "token").RemoveDomain(t.Context(), "shop", "a.example"), "307")
}

func TestAURLInPlaceOfADomainIsExplained(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	api := New(server.URL, "token")
	for _, typed := range []string{"https://a.example", "a.example/"} {
		require.ErrorContains(t, api.AddDomain(t.Context(), "shop", typed), "DNS name alone")
		require.ErrorContains(t, api.RemoveDomain(t.Context(), "shop", typed), "DNS name alone")
	}
}
