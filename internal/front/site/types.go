package site

import (
	"io"
	"net/http"
	"path"
	"regexp"
	"strings"
)

const inUTF8 = "; charset=utf-8"

// types stands in for package mime, whose answers depend on the machine's files.
var types = map[string]string{
	".html": "text/html" + inUTF8, ".htm": "text/html" + inUTF8, ".css": "text/css" + inUTF8, ".txt": "text/plain" + inUTF8, ".md": "text/markdown" + inUTF8,
	".js": "text/javascript" + inUTF8, ".mjs": "text/javascript" + inUTF8, ".cjs": "text/javascript" + inUTF8, ".wasm": "application/wasm",
	".csv": "text/csv" + inUTF8, ".ics": "text/calendar" + inUTF8, ".vtt": "text/vtt" + inUTF8, ".vcf": "text/vcard" + inUTF8, ".xml": "text/xml" + inUTF8,
	".json": "application/json", ".map": "application/json", ".jsonld": "application/ld+json", ".geojson": "application/geo+json", ".webmanifest": "application/manifest+json",
	".xhtml": "application/xhtml+xml", ".xsl": "application/xslt+xml", ".rss": "application/rss+xml", ".atom": "application/atom+xml",
	".svg": "image/svg+xml", ".svgz": "image/svg+xml", ".png": "image/png", ".apng": "image/apng", ".jpg": "image/jpeg", ".jpeg": "image/jpeg", ".gif": "image/gif", ".webp": "image/webp",
	".avif": "image/avif", ".jxl": "image/jxl", ".heic": "image/heic", ".tif": "image/tiff", ".tiff": "image/tiff", ".ico": "image/vnd.microsoft.icon",
	".woff": "font/woff", ".woff2": "font/woff2", ".ttf": "font/ttf", ".otf": "font/otf", ".gltf": "model/gltf+json", ".glb": "model/gltf-binary",
	".mp4": "video/mp4", ".m4v": "video/mp4", ".m4s": "video/iso.segment", ".webm": "video/webm", ".ogv": "video/ogg", ".mov": "video/quicktime", ".ts": "video/mp2t",
	".m3u8": "application/vnd.apple.mpegurl", ".mpd": "application/dash+xml",
	".mp3": "audio/mpeg", ".m4a": "audio/mp4", ".aac": "audio/aac", ".ogg": "audio/ogg", ".oga": "audio/ogg", ".opus": "audio/ogg", ".flac": "audio/flac", ".wav": "audio/wav",
	".pdf": "application/pdf", ".epub": "application/epub+zip", ".zip": "application/zip", ".gz": "application/gzip", ".apk": "application/vnd.android.package-archive",
	".docx": "application/vnd.openxmlformats-officedocument.wordprocessingml.document",
	".xlsx": "application/vnd.openxmlformats-officedocument.spreadsheetml.sheet",
	".pptx": "application/vnd.openxmlformats-officedocument.presentationml.presentation",
}

// ownEncodings match where a file of each type names its encoding, which the header would overrule.
var ownEncodings = map[string]*regexp.Regexp{
	"text/html" + inUTF8: regexp.MustCompile(`(?i)<meta\s[^>]*charset\s*=\s*["']?([\w-]+)["'\s/>;]`),
	"text/xml" + inUTF8:  regexp.MustCompile(`^<\?xml[^>]*encoding=["']([\w-]+)`),
	"text/css" + inUTF8:  regexp.MustCompile(`^@charset "([\w-]+)`),
}

func typeOf(name string, content io.ReaderAt) string {
	if path.Base(name) == "apple-app-site-association" { // Apple allows it no extension
		return types[".json"]
	}
	known, ok := types[strings.ToLower(path.Ext(name))]
	if !ok {
		return http.DetectContentType(headOf(content))
	}
	if pattern := ownEncodings[known]; pattern != nil {
		if named := pattern.FindSubmatch(headOf(content)); named != nil && !strings.EqualFold(string(named[1]), "utf-8") {
			return strings.TrimSuffix(known, inUTF8)
		}
	}
	return known
}

func isPackedPicture(name string, content io.ReaderAt) bool {
	return strings.EqualFold(path.Ext(name), ".svgz") && strings.HasPrefix(string(headOf(content)), "\x1f\x8b")
}

func headOf(content io.ReaderAt) []byte {
	head := make([]byte, 1024)
	n, _ := content.ReadAt(head, 0) // serving it meets the same error
	return head[:n]
}
