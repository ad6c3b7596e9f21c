package metrics_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/front/metrics"
)

func TestSeriesExistBeforeTheirFirstEvent(t *testing.T) {
	scrape := httptest.NewRecorder()
	require.NoError(t, metrics.New().Serve(scrape, httptest.NewRequest(http.MethodGet, "/metrics", nil)))
	for _, series := range []string{
		`requests_total{outcome="refused"}`, `requests_total{outcome="unknown"}`, `requests_total{outcome="abandoned"}`,
		`part_starts_total{origin="cold",part="db"}`, `request_wait_seconds_count{wake="cold"}`, `request_wait_seconds_count{wake="none"}`,
	} {
		require.Contains(t, scrape.Body.String(), "\ntidewell_"+series+" 0\n")
	}
}
