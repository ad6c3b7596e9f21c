package noise

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	chrome = "Mozilla/5.0 (Windows NT 10.0; Win64; x64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/120.0.0.0 Safari/537.36"
	google = "Mozilla/5.0 (compatible; Googlebot/2.1; +http://www.google.com/bot.html)"
	robot  = "Mozilla/5.0+(compatible; UptimeRobot/2.0; http://www.uptimerobot.com/)"
)

func request(route, agent, header string) *http.Request {
	method, target, _ := strings.Cut(route, " ")
	r := httptest.NewRequest(method, target, nil)
	if r.Header.Set("User-Agent", agent); header != "" {
		r.Header.Set(header, "x")
	}
	return r
}

func TestWhatIsNoise(t *testing.T) {
	for _, c := range []struct {
		route, agent, header string
		status               int
		isNoise              bool
	}{
		{"GET /wp-login.php", chrome, "Accept-Language", 404, true},
		{"GET /api/.env", chrome, "", 200, true}, // an app that has a page for every path
		{"POST /xmlrpc.php", chrome, "", 404, true},
		{"GET /actuator", "python-requests/2.32", "", 404, true},
		{"GET /", chrome, "", 200, true},
		{"GET /shop?page=2", google, "", 200, true},
		{"GET /robots.txt", "", "", 200, true},
		{"HEAD /", robot, "Referer", 200, true},
		{"GET /status", "Uptime-Kuma/1.23.11", "", 503, true},

		{"GET /", chrome, "Accept-Language", 200, false},
		{"GET /typo", chrome, "Sec-Fetch-Dest", 404, false},
		{"GET /missing.png", chrome, "Referer", 404, false},
		{"GET /", "Mozilla/5.0 (Linux; Android 10; CUBOT X30) Chrome/120", "Accept-Language", 200, false},
		{"GET /", "curl/8.5.0", "", 200, false},
		{"GET /api/orders", "Mozilla/5.0 (Windows NT 10.0) PowerShell/7.4", "", 200, false},
		{"GET /api/orders/7", "okhttp/4", "Authorization", 404, false},
		{"POST /hook", "Slackbot 1.0 (+https://api.slack.com/robots)", "", 200, false},
		{"POST /hook", "Stripe/1.0", "", 404, false},
		{"POST /xmlrpc.php", "Jetpack", "", 200, false},
		{"GET /wp-cron.php", "WordPress/6", "", 200, false},
		{"GET /nightly", "Mozilla/4.0 (compatible; cron-job.org; http://cron-job.org/abuse/)", "", 200, false},
		{"GET /nightly?key=7", robot, "", 200, false},
		{"GET /nightly", robot, "", 202, false},
		{"GET /", google, "Cookie", 200, false},
		{"GET /socket", google, "Upgrade", 101, false},
	} {
		require.Equal(t, c.isNoise, SenderOf(request(c.route, c.agent, c.header)).IsNoise(c.status), "%+v", c)
	}
}

func BenchmarkSenderOf(b *testing.B) {
	for name, r := range map[string]*http.Request{
		"browser": request("GET /", chrome, "Sec-Fetch-Dest"), "client": request("GET /api/orders", "Go-http-client/1.1", ""), "longest": request("GET /api/orders", strings.Repeat(chrome, 500), ""),
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				SenderOf(r)
			}
		})
	}
}
