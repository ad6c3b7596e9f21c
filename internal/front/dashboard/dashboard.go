// Package dashboard is the web page that every node serves on its API address. The
// page holds no data: it asks for the token, and calls the API with it.
package dashboard

import (
	"embed"
	"io/fs"
	"net/http"
)

//go:embed assets
var assets embed.FS

// Patterns lists the paths that Handler serves.
var Patterns = []string{"GET /{$}", "GET /dashboard.js", "GET /charts.js", "GET /waterfall.js", "GET /panel.js", "GET /dom.js", "GET /dashboard.css"}

// Handler serves the page and its files.
func Handler() http.Handler {
	files, _ := fs.Sub(assets, "assets") // fails only for a malformed name
	server := http.FileServerFS(files)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; form-action 'none'; frame-ancestors 'none'")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		server.ServeHTTP(w, r)
	})
}
