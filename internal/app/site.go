package app

import "strings"

// IsHiddenInSite is true for clean paths such as .env, which no visitor may fetch.
func IsHiddenInSite(name string) bool {
	return name != "." && strings.Contains(strings.Replace("/"+name+"/", "/.well-known/", "/", 1), "/.")
}

// OlderIndex is the page of a folder that has no index.html.
const OlderIndex = "index.htm"

// FallbackPage, if a single-page app has it, goes before index.html for pages that have no file.
const FallbackPage = "200.html"
