package app

import "strings"

// IsHiddenInSite is true for clean paths such as .env, which no visitor may fetch.
func IsHiddenInSite(name string) bool {
	return name != "." && strings.Contains(strings.Replace("/"+name+"/", "/.well-known/", "/", 1), "/.")
}
