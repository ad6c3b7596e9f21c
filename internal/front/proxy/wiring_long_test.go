//go:build long

package proxy_test

func init() { alsoInRealTime = true }
