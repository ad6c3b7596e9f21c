// Package noise tells probes, crawlers and monitors from visitors. The answer decides only how soon an app sleeps again,
// and what that sleep learns. When in doubt a request is a visitor's: see journal/design/sleeping-through-noise.md.
package noise

import (
	"net/http"
	"slices"
	"strings"
)

// Sender is what a request shows of who sent it. Its values pass between nodes.
type Sender uint8

// The senders.
const (
	Visitor  Sender = iota
	Stranger        // only reads, and shows nothing either way
	Robot           // names itself so, or asks what only those do
)

// IsNoise gives the verdict, from the status of the app's response.
func (s Sender) IsNoise(status int) bool {
	if s == Robot {
		return status != http.StatusAccepted // which announces work
	}
	return s == Stranger && (status == http.StatusNotFound || status == http.StatusGone)
}

// maxSeenBytes of a path or a user agent are looked at.
const maxSeenBytes = 256

var (
	visitorsHeaders = []string{"Cookie", "Sec-Fetch-Dest", "Authorization", "Origin", "Upgrade", "X-Api-Key"}

	// Services that call a path in order to start work, such as cron-job.org, must not be here.
	crawlers = []string{"bot/", "bot;", "bot-", "bot@", "crawl", "spider", "slurp", "scanner", "externalhit", "externalagent", "googleother", "ia_archiver",
		"censys", "expanse", "palo alto networks", "zgrab", "masscan", "nmap", "nuclei", "nikto", "l9explore", "l9tcpid", "internetmeasurement", "netcraft"}
	monitors = []string{"uptime", "pingdom", "statuscake", "site24x7", "better stack", "checkly", "hetrixtools", "updown.io", "freshping", "ohdear", "gatus/",
		"blackbox exporter", "blackbox-exporter", "kube-probe", "healthcheck", "health-check", "check_http", "zabbix", "newrelicpinger", "datadog/synthetics", "monit/"}

	// A probe's path has one of these.
	probes = []string{"/.env", "/.git/", "/.svn/", "/.aws/", "/.ssh/", "/.vscode/", "/.ds_store", "/wp-login.php", "/xmlrpc.php", "/wlwmanifest.xml", "/phpinfo.php", "/phpunit/"}
)

// SenderOf looks at a request's header.
func SenderOf(r *http.Request) Sender {
	if slices.ContainsFunc(visitorsHeaders, func(name string) bool { return r.Header[name] != nil }) {
		return Visitor
	}
	agent, path := seen(r.UserAgent()), seen(r.URL.Path)
	isProbe, hasQuery := containsAny(path, probes), r.URL.RawQuery != ""
	if r.Method != http.MethodGet && r.Method != http.MethodHead || r.ContentLength != 0 {
		if isProbe {
			return Stranger
		}
		return Visitor
	}
	switch {
	case containsAny(agent, monitors): // first, as some call themselves bots
		if hasQuery { // its owner may use it as a clock, with a key
			return Visitor
		}
		return Robot
	case isProbe, containsAny(agent, crawlers), path == "/robots.txt":
		return Robot
	case r.Header["Referer"] != nil:
		return Visitor
	case path == "/" && !hasQuery && strings.HasPrefix(agent, "mozilla/") && r.Header["Accept-Language"] == nil: // every browser sends that
		return Robot
	}
	return Stranger
}

func seen(text string) string { return strings.ToLower(text[:min(len(text), maxSeenBytes)]) }

func containsAny(text string, parts []string) bool {
	return slices.ContainsFunc(parts, func(part string) bool { return strings.Contains(text, part) })
}
