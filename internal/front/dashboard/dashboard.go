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
func Patterns() []string {
	patterns := []string{"GET /{$}"}
	files, _ := assets.ReadDir("assets") // it is embedded
	for _, file := range files {
		patterns = append(patterns, "GET /"+file.Name())
	}
	return patterns
}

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
